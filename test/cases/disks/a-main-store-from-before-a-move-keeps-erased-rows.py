# takes: 55
"""P46: within --erase-within, removed values are in no object. The packs are moved to pack stores. Then the catalog is lost, and the main store comes back
on a snapshot from before the move. After a restore with --pack-stores, nothing collects the packs in that snapshot.
With the argument `control` the operator runs the move again before the nodes start."""
from _durability_parts import *
from harness import *

VALUE = "a-value-that-must-go"


def case():
    c = Cluster("--nodes 2", epoch_length=SHORT, erase_within="30s")
    c.create("t")
    must(tool(c, "backup", "b"))
    c.append("t", [{"id": 0, "val": VALUE}]).ok()
    stop(c)
    copy_disk(c, "store", "old")
    stores = [add_part(c, f"zone-{i}", "store", 6001 + i) for i in range(3)]
    must(tool(c, "pack-stores", "move", *stores))
    set_flag(c, "--pack-stores", ",".join(stores))
    start(c)
    write(c, "t", 1)
    c.kill(*c.nodes)
    lose_catalog(c)
    swap_disk(c, "store", "lost", "old")
    assert await_store(c)
    must(restore_anyway(c, "b", "--pack-stores", ",".join(stores)))
    if "control" in sys.argv:
        must(tool(c, "pack-stores", "move", *stores))
    start(c)
    c.call("DELETE", "/v1/tables/t/rows?where=id.lt.1").ok()
    time.sleep(45)
    left = [key for key in keys(c, "packs/") if VALUE.encode() in get(c, key)]
    expect(not left, f"45 s after the delete the main store still has the value in {left}")


main(case)
