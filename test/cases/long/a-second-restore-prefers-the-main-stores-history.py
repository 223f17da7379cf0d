"""P1 and P88: a restore keeps the acknowledged writes, or says truly what it gives up. A main store from before a move is restored without the pack stores by mistake,
and takes one write. The operator restores again with them. That keeps the one write, gives up the pack stores' twenty as probably never acknowledged, and copies the
second history into the pack stores. So not even a clean copy of the old main store brings the twenty back."""
from _durability_parts import *
from harness import *


def case():
    c = Cluster("--nodes 2")
    c.create("t")
    write(c, "t", 0)
    must(tool(c, "backup", "b"))
    copy_disk(c, "store", "old")
    copy_disk(c, "store", "spare")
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
    must(tool(c, "restore", "b", "--failed-at", "1h"))  # A wrong time lets the old store pass.
    set_flag(c, "--pack-stores", None)
    start(c)
    write(c, "t", 100)
    stop(c)
    lose_catalog(c)
    restore_anyway(c, "b", "--pack-stores", ",".join(stores))
    lose_catalog(c)
    swap_disk(c, "store", "forked", "spare")
    assert await_store(c)
    must(restore_anyway(c, "b", "--pack-stores", ",".join(stores)))
    set_flag(c, "--pack-stores", ",".join(stores))
    start(c)
    expect(set(ids(c, "t") or []) >= set(range(21)), f"of the first history's 21 rows the table has {ids(c, 't')}")


main(case)
