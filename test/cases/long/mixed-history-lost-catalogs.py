# needs: readers kafka
# seconds: 600
"""P1 and P88: the mixed history while the whole catalog is lost again and again, and restored from an old backup or from none. That may cost nothing that was acknowledged.
TURNS=classic changes the turns, and EPOCHS=default leaves every setting as it is. parts/_mixed_run.py explains SEED and the other variables."""
import os
from harness import main
from _mixed_run import play

main(lambda: play(os.environ.get("TURNS", "shared"), compressed=os.environ.get("EPOCHS") != "default", faults="losses"))
