"""P88: a restore names what it would lose, and changes nothing then. A main store from before a move is restored without the pack stores, and takes a write.
A restore with them must be refused, and must not put that second history into them: the first must still come back whole with another copy of the main store."""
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
    done = tool(c, "restore", "b", "--pack-stores", ",".join(stores))
    expect(done.returncode, f"the restore chose between two histories without a word: {done.said}")
    swap_disk(c, "store", "forked", "spare")
    assert await_store(c)
    must(restore_anyway(c, "b", "--pack-stores", ",".join(stores)))
    set_flag(c, "--pack-stores", ",".join(stores))
    start(c)
    expect(ids(c, "t") == list(range(21)), f"of the first history's 21 rows the table has {ids(c, 't')}")


main(case)
