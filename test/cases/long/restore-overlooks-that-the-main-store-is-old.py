"""P1 and P88: a restore keeps every acknowledged write, or names its loss. The packs are moved to pack stores, and later writes are checkpointed and their packs collected.
Then the catalog is lost, and the main store comes back on a snapshot from before the move, as old as the backup. The restore is given the pack stores."""
from _durability_parts import *
from harness import *


def await_collection(c, *names):
    def packs():
        return {key for name in names for key in keys(c, "packs/", name)}
    now = packs()
    assert wait_until(lambda: not now & packs(), 90, 1)


def case():
    c = Cluster("--nodes 2", epoch_length="1s")
    c.create("t")
    write(c, "t", *range(10))
    await_collection(c, "store")
    must(tool(c, "backup", "b"))
    copy_disk(c, "store", "old")
    stop(c)
    zones = [f"zone-{i}" for i in range(3)]
    stores = [add_part(c, name, "store", 6001 + i) for i, name in enumerate(zones)]
    must(tool(c, "pack-stores", "move", *stores))
    set_flag(c, "--pack-stores", ",".join(stores))
    start(c)
    write(c, "t", *range(10, 20))
    await_collection(c, *zones)
    c.kill(*c.nodes)
    lose_catalog(c)
    swap_disk(c, "store", "lost", "old")
    assert await_store(c)
    done = tool(c, "restore", "b", "--pack-stores", ",".join(stores))
    expect(done.returncode, f"a restore exits 0 without 10 of 20 acknowledged rows: {' '.join(done.said.split())}")


main(case)
