"""P1 and P88: a restore keeps every row that still has a copy. The packs are moved to pack stores, and collected there after a checkpoint. Then the catalog is lost,
and the main store comes back on a snapshot from before the move. That has those packs, but a restore with --pack-stores does not look there, and gives their rows up.
With the argument `control` the operator first copies them to two pack stores."""
from _durability_parts import *
from harness import *


def case():
    c = Cluster("--nodes 2", epoch_length="1s")
    c.create("t")
    write(c, "t", *range(10))
    must(tool(c, "backup", "b"))
    early = keys(c, "packs/")
    copy_disk(c, "store", "old")
    stop(c)
    zones = [f"zone-{i}" for i in range(3)]
    stores = [add_part(c, name, "store", 6001 + i) for i, name in enumerate(zones)]
    must(tool(c, "pack-stores", "move", *stores))
    set_flag(c, "--pack-stores", ",".join(stores))
    start(c)
    assert wait_until(lambda: not any(set(early) & set(keys(c, "packs/", name)) for name in zones), 90, 1)
    write(c, "t", *range(10, 20))
    c.kill(*c.nodes)
    lose_catalog(c)
    swap_disk(c, "store", "lost", "old")
    assert await_store(c) and set(early) <= set(keys(c, "packs/"))
    for key in early if "control" in sys.argv else []:
        for name in zones[:2]:
            put(c, key, get(c, key), name)
    must(restore_anyway(c, "b", "--pack-stores", ",".join(stores)))
    start(c)
    expect(ids(c, "t") == list(range(20)), f"of 20 acknowledged rows the table has {ids(c, 't')}")


main(case)
