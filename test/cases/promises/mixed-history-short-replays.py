# takes: 80
# needs: readers kafka
"""P106 to P110: depots write and read while the catalog is lost or goes back, and every node crashes or sleeps. Nothing that a client was told may change.
long/mixed-history-replays is longer, and has clients of every kind. parts/_mixed_run.py explains SEED and the other variables."""
from _mixed_run import play
from harness import main

main(lambda: play("shared", faults="replays", seconds=45, steady=True, flags="--nodes 3 --store-latency 25ms"))
