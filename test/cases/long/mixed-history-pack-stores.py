# needs: readers kafka
# seconds: 600
"""P87: replacing a pack store loses no pack. It is the mixed history while one pack store after another is replaced and destroyed. TURNS=classic changes the turns.
parts/_mixed_run.py explains SEED and the other variables."""
import os
from harness import main
from _mixed_run import play

main(lambda: play(os.environ.get("TURNS", "shared"), faults="packs"))
