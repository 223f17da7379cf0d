# needs: readers kafka
# seconds: 600
"""The mixed history while disks come back old, empty or damaged, the store fills, and the catalog is restored from a fresh backup.
None of that may cost a write. TURNS=classic changes the turns, and EPOCHS=default leaves every setting as it is.
parts/_mixed_run.py explains SEED and the other variables."""
import os
from harness import main
from _mixed_run import play

main(lambda: play(os.environ.get("TURNS", "shared"), compressed=os.environ.get("EPOCHS") != "default", faults="disks"))
