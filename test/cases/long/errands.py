# needs: readers kafka
# seconds: 900
"""Late and slow repeats, changed rules, producers without idempotence, kafkajs, large frames, loads and deletes, tokens, lost indexes and erasure, while parts fail.
CLOCK=wrong sets one node's clock ten minutes off, and FAULTS=disks brings the faults of disks. parts/_errands_run.py explains the other variables."""
import os
from harness import main
from _errands import AFTERWARDS, ERRANDS
from _errands_run import play

main(lambda: play(ERRANDS, AFTERWARDS, os.environ.get("CLOCK") == "wrong", os.environ.get("FAULTS") == "disks"))
