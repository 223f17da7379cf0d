# takes: 70
"""docs/recovery.md: giving a lost object up with `restore --accept-loss` is how a table comes to work again. It "keeps every row that still has a copy".

The store loses the data file with a consumer group's last three commits. The restore gives those up, and keeps the three before. The group can then
neither fetch its offset nor commit one, still after 120 epochs, which is an hour by default. CONTROL=1 loses nothing."""
# ruff: noqa: B023 - a function made in a loop is used in that round
import os

from _core_tools import epoch
from _durability_parts import (
    SHORT,
    await_checkpoint,
    keys,
    lose,
    must,
    restore_anyway,
    start,
    stop,
)
from _ingest_kafka import Connection
from _operator_parts import commit, committed
from harness import Cluster, expect, main, wait_until


def case():
    c = Cluster("--nodes 1", epoch_length=SHORT)
    c.create("scans")
    link, files = Connection(c), []
    for offsets in (1, 2, 3), (4, 5, 6):
        for offset in offsets:
            assert wait_until(lambda: commit(link, "billing", "scans", offset) == 0, 20)
        await_checkpoint(c, "turntable.consumer_groups")
        files.append(set(keys(c, "tables/2/data/")))
    assert wait_until(lambda: not any("~2-" in key for key in keys(c, "packs/")), 60)
    stop(c)
    for key in [] if os.environ.get("CONTROL") else files[1] - files[0]:
        lose(c, key)
    must(restore_anyway(c, "--overwrite"))
    start(c)
    link, end = Connection(c), epoch(c) + 120
    wait_until(lambda: committed(link, "billing", "scans")[1] == 0 or epoch(c) >= end, 120, 0.5)
    (offset, code), refusal = committed(link, "billing", "scans"), commit(link, "billing", "scans", 7)
    expect(offset >= 3 and refusal == 0, f"120 epochs after the restore the group's offset is {offset} with the error code {code}, and a commit gets {refusal}")


main(case)
