# seconds: 500
# takes: 160
"""Promises 1 to 3. The catalog's disk goes back to the middle of a round of folds, several times, beneath running nodes.
Whether the nodes mend that themselves or ask for a restore, nothing that was acknowledged, read or followed may change."""
import shutil
import time

from _durability_parts import copy_disk, must, restore_anyway, start, swap_disk, tool
from _folds import History
from harness import Cluster, expect, main, wait_until

ROUND, BEGINS = 5, 2.5  # Folds go by the clock.


def case():
    c = Cluster("--nodes 3 --catalog-latency 20ms")
    history, restores = History(c, 400, writers=24), 0
    for into_fold, forgotten in (0.1, 0), (0.15, 0.1), (0.2, 0.5), (0.1, 1):
        history.await_writes(1000)
        time.sleep((BEGINS + into_fold - time.time()) % ROUND)
        copy_disk(c, "catalog-1", "snapshot")
        time.sleep(forgotten)
        swap_disk(c, "catalog-1", "lost", "snapshot")
        shutil.rmtree(c.directory / "lost")
        reached = history.count()
        if not wait_until(lambda reached=reached: history.count() > reached + 100 and c.await_ready(seconds=0), 20):
            c.kill(*c.nodes)
            must(tool(c, "backup", "old.backup"))
            must(restore_anyway(c, "old.backup", "--overwrite"))
            start(c)
            restores += 1
    history.await_writes()
    history.judge()
    expect(wait_until(lambda: history.unfolded() == 0, 60), "some swaps are never folded")
    done = c.cli("verify")
    expect(done.returncode == 0, f"verify fails: {(done.stdout + done.stderr)[-400:]}")
    return f"holds, with {restores} restores"


main(case)
