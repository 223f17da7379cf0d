# needs: readers kafka
# seconds: 700
"""P106 to P110: the mixed history while the catalog is lost or goes back again and again, and all nodes crash or sleep. Nothing that a client was told may change.
FLAGS are those of `up`. CLIENTS=steady has mostly plain appends, EPOCHS=default leaves every setting as it is, and FAULTS=upgrade begins with the last release (see _known_builds).
MORE_GROUPS=1 raises the number of groups around each crash. parts/_mixed_run.py explains SEED and the other variables."""
import os

from _mixed_run import play
from harness import main

main(lambda: play("shared", compressed=os.environ.get("EPOCHS") != "default", faults=os.environ.get("FAULTS", "replays"),
                  steady=os.environ.get("CLIENTS") == "steady", flags=os.environ.get("FLAGS")))
