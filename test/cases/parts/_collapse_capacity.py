"""Measures how many writes a second three nodes of two cores take, so that a case's load can be a share of that on any machine."""
import statistics

from _collapse_load import HOT_TABLE, Run

THREE_NODES = HOT_TABLE + "--depot-tokens=false --traffic= --nodes 3 --zones 3 --node-cores 2 --node-env TURNTABLE_MEMORY=1GiB "
WARMUP, DURATION = 3, 5


def capacity() -> int:
    """The load has no lookups, and is too short for late checkpoints to matter."""
    offered = 70_000
    while True:
        run = Run(THREE_NODES + f"--overload --rate {offered} --warmup {WARMUP}s --duration {DURATION}s --give-up 2s", generator_cores=6)
        taken = int(statistics.median(second["acknowledged"] for second in run.seconds[WARMUP:WARMUP + DURATION]))
        if taken < 0.9 * offered:
            return taken
        offered *= 2
