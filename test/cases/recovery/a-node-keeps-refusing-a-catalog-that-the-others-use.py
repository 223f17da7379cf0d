# takes: 40
"""docs/recovery.md: "Most failures need nothing from you." The catalog comes back from a snapshot that lacks only heartbeats. Node-1 has seen those,
but can't tell the store. Node-2 goes on, which makes this catalog the right one, so node-1 must join it."""
import time

from _durability_parts import copy_disk, ids, stop, swap_disk, write
from harness import Cluster, expect, main, wait_until


def case() -> None:
    c = Cluster("--nodes 2")
    c.create("t")
    write(c, "t", 1)
    stop(c, "node-2")
    c.cut(["node-1"], ["store"])
    time.sleep(4)
    copy_disk(c, "catalog-1", "snapshot")
    time.sleep(4)
    swap_disk(c, "catalog-1", "lost", "snapshot")
    wait_until(lambda: "refusing all reads and writes" in c.log("node-1"), 15)
    c.start("node-2")
    assert wait_until(lambda: c.append("t", [{"id": 2}], key="two", node=1).status == 200, 60)
    c.heal()
    expect(wait_until(lambda: ids(c, "t") == [1, 2], 60), f"node-1 does not serve: {c.log('node-1').splitlines()[-1]}")
    print(c.log("node-1"))
    expect("until this node is restarted" not in c.log("node-1"), "node-1 has asked for the other catalog")


main(case)
