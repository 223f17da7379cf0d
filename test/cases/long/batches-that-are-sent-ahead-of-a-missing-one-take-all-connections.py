# fails: the longest wait through healthy nodes was
"""Kafka producers that share connections, and send batches ahead of an unanswered one, never catch up after three holders have been frozen.

The node keeps such a batch's connection for 2 s, while the missing one waits for a connection. The load generator of the release 57518ada sends so.
The brief promises that a dead peer delays other writers by at most 15 s. It needs 16 cores."""
# takes: 100
import os
import subprocess

import harness
from _collapse_load import CONTROL, HOT_TABLE, Run


def case() -> str:
    os.environ["GENERATOR_BINARY"] = subprocess.check_output(["test/upgrade/build-release", "57518ada"], text=True).strip()
    fault = "--traffic repeats" if CONTROL else "--faults pause-three --fault-length 10s"
    return Run(HOT_TABLE + "--door kafka --rate 10000 --connections 6000 --nodes 6 --node-cores 2 --node-env TURNTABLE_MEMORY=4GiB "
               f"--warmup 12s --duration 36s --give-up 25s {fault}", generator_cores=2).judge()


harness.main(case)
