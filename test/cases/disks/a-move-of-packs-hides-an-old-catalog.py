"""P1, P84 and P87: a catalog that has gone back is refused, and a move loses nothing or is refused. While the nodes are stopped for
`pack-stores move`, the catalog comes back from a snapshot. The move raises its epoch above all that would have shown that."""
from _durability_parts import *
from harness import *


def case():
    c = Cluster("--nodes 2")
    c.create("t")
    write(c, "t", 0)
    copy_disk(c, "catalog-1", "snapshot")
    time.sleep(1)
    assert c.await_ready()
    for n in range(1, 21):
        write(c, "t", n)
        time.sleep(0.5)
    stop(c)
    swap_disk(c, "catalog-1", "lost", "snapshot")
    assert wait_until(lambda: c.log("catalog-1").count("is serving") == 2, 30)
    stores = [add_part(c, f"packs-{i}", "store", 9000 + i) for i in range(3)]
    if (moved := tool(c, "pack-stores", "move", *stores)).returncode:
        assert "catalog" in moved.said and "older" in moved.said, moved.said
        return "the move is refused"
    set_flag(c, "--pack-stores", ",".join(stores))
    start(c, ready=False)
    if not c.await_ready(seconds=15):
        return "the nodes refuse"
    expect(ids(c, "t") == list(range(21)), f"of 21 acknowledged rows the nodes serve {ids(c, 't')}")


main(case)
