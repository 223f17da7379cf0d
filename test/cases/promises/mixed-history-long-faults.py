# takes: 139
# needs: readers kafka
# seconds: 420
"""The promises that test/independent/promises.md marks `mixed`, and above all the 15 s of P5. It is the mixed history with default settings, in which
every fault is of a peer and lasts 18 s. TURNS=classic changes the turns.
parts/_mixed_run.py explains SEED and the other variables."""
import os
from harness import main
from _mixed_run import play

main(lambda: play(os.environ.get("TURNS", "shared"), compressed=False, faults="long"))
