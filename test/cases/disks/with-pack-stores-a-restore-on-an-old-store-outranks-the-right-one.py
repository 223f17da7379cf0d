"""P1 and P88: a restore keeps every acknowledged write that still has a copy. The cluster has pack stores. It loses its catalog, and its main store
comes back on a snapshot, on which the operator restores. No node starts. Then the right disk turns up, and a restore on it must bring back all rows.
Arguments for controls: `plain` has no pack stores, `stop` stops the nodes in good order, `empty` restores into an empty catalog."""
from _durability_parts import *
from harness import *


def case():
    c = Cluster("--nodes 2" + " --pack-stores 3" * ("plain" not in sys.argv), epoch_length="500ms")
    c.create("t")
    write(c, "t", 0)
    must(tool(c, "backup", "b"))
    copy_disk(c, "store", "old")
    write(c, "t", *range(1, 11))
    await_checkpoint(c, "t")
    time.sleep(12)  # until the packs of those writes are collected
    write(c, "t", *range(11, 21))
    stop(c) if "stop" in sys.argv else c.kill(*c.nodes)
    lose_catalog(c)
    swap_disk(c, "store", "right", "old")
    assert await_store(c)
    must(restore_anyway(c, "b"))
    swap_disk(c, "store", "old", "right")
    assert await_store(c)
    if "empty" in sys.argv:
        lose_catalog(c)
    done = must(restore_anyway(c, "b", "--overwrite"))
    start(c)
    expect(ids(c, "t") == list(range(21)), f"of 21 acknowledged rows the table has {ids(c, 't')}, and restore said: {done.said}")


main(case)
