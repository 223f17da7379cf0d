"""P109. A table is stuck until its writes have been salvaged, and then gets its checkpoint. All nodes crash before the copies have gone, and the catalog is lost.
Nothing is missing, so a restore must need no --accept-loss. Short epochs only compress time."""
import _durability_parts as disks
from harness import Cluster, expect, main, wait_until


def case():
    c = Cluster("--nodes 1", erase_within="1h")
    c.create("t")
    disks.write(c, "t", 0)
    lost = {key: disks.get(c, key) for key in disks.keys(c, "packs/")}
    disks.write(c, "t", *range(1, 9))
    disks.stop(c)
    for key in lost:
        disks.lose(c, key)
    c.parts[c.nodes[0]]["env"].append("TURNTABLE_ERASE_WITHIN=24s")
    disks.start(c, "200ms")
    assert wait_until(lambda: not disks.keys(c, "packs/"), 60)
    disks.stop(c)
    for key, body in lost.items():
        disks.put(c, key, body)
    disks.start(c, "200ms")
    disks.await_checkpoint(c, "t")
    disks.write(c, "t", 9)
    c.kill(*c.nodes)
    assert disks.keys(c, "salvage/")
    disks.lose_catalog(c)
    restored = disks.tool(c, "restore")
    expect(restored.returncode == 0, f"the restore sees a loss: {restored.stderr}")
    disks.start(c, "200ms")
    expect(disks.ids(c, "t") == list(range(10)), f"the table has {disks.ids(c, 't')}")


main(case)
