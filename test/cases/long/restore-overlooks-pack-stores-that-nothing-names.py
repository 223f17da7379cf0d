"""P1 and P88: a restore keeps every acknowledged write, or names its loss. The packs are moved to pack stores. Then the catalog is lost, and the main store
comes back on a snapshot from before the move, as old as the backup. Nothing that is left names the pack stores, which have all the later writes.
With the argument `control` the restore is given them."""
from _durability_parts import *
from harness import *


def case():
    c = Cluster("--nodes 2")
    c.create("t")
    write(c, "t", 0)
    must(tool(c, "backup", "b"))
    copy_disk(c, "store", "old")
    stop(c)
    stores = [add_part(c, f"zone-{i}", "store", 6001 + i) for i in range(3)]
    must(tool(c, "pack-stores", "move", *stores))
    set_flag(c, "--pack-stores", ",".join(stores))
    start(c)
    write(c, "t", *range(1, 21))
    c.kill(*c.nodes)
    lose_catalog(c)
    swap_disk(c, "store", "lost", "old")
    assert await_store(c)
    if "control" in sys.argv or (done := tool(c, "restore", "b")).returncode:
        done = must(restore_anyway(c, "b", "--pack-stores", ",".join(stores)))
    else:
        set_flag(c, "--pack-stores", None)  # Nodes refuse a list that is not the catalog's.
    start(c)
    expect(ids(c, "t") == list(range(21)), f"of 21 acknowledged rows the table has {ids(c, 't')}, and restore said: {' '.join(done.said.split())}")


main(case)
