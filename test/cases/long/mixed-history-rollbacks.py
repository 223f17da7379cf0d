# needs: readers kafka
# seconds: 600
"""P1 and P84: the mixed history while the whole catalog, or the store, comes back from a snapshot of a moment ago. That must be refused or cost nothing.
TURNS=classic changes the turns, and EPOCHS=default leaves every setting as it is. parts/_mixed_run.py explains SEED and the other variables."""
import os
from harness import main
from _mixed_run import play

main(lambda: play(os.environ.get("TURNS", "shared"), compressed=os.environ.get("EPOCHS") != "default", faults="rollbacks"))
