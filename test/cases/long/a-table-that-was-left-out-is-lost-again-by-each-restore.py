# fails: a restore that loses nothing says: .*left out
# takes: 60
"""docs/recovery.md: a restore refuses only if it would lose something.

A table has a checkpoint just before the nodes stop. Its manifests and the catalog are lost, and `restore --accept-loss` leaves it out. The next restore
has a fresh backup and loses nothing, yet names that loss again and is refused. It takes short epochs. With CONTROL=1 the nodes run on for 4 s after the checkpoint."""
import os
import re
import time

from _durability_parts import (
    await_checkpoint,
    keys,
    lose,
    lose_catalog,
    must,
    restore_anyway,
    start,
    stop,
    tool,
    write,
)
from harness import Cluster, expect, in_time, main


def case():
    c = Cluster("--nodes 1", epoch_length="200ms", erase_within="24s")
    c.create("other"), c.create("scans")
    write(c, "scans", 1, 2, 3)
    await_checkpoint(c, "scans")
    write(c, "other", 1)
    time.sleep(25)  # for the version log to lose the table's beginning
    write(c, "scans", 4)
    await_checkpoint(c, "scans")
    time.sleep(4 if os.environ.get("CONTROL") else 0)
    stop(c)
    for key in keys(c, "tables/2/manifests/"):
        lose(c, key)
    lose_catalog(c)
    said = must(restore_anyway(c)).said
    assert "scans (id 2) is left out" in said
    if not os.environ.get("CONTROL"):
        restored_in = re.search(r"set-aside/restore-(\d+)/", said)
        checkpoint = int(keys(c, "tables/2/data/")[-1].split("/")[-1][:8], 16)
        in_time(restored_in and checkpoint >= int(restored_in[1]), "a marker came after the checkpoint")
    start(c)
    write(c, "other", 2)
    must(tool(c, "backup", "catalog.backup"))
    stop(c)
    lose_catalog(c)
    done = tool(c, "restore", "catalog.backup")
    expect(done.returncode == 0, f"a restore that loses nothing says: {done.said}")


main(case)
