"""Promise 1. A table has lost a pack, and stays without a checkpoint until its other packs have gone for the sake of erasure.
Once the lost pack is back, a restore must miss nothing, the table must have every row, and the copies must go. Short epochs only compress time."""
from _durability_parts import *
from harness import *


def case():
    c = Cluster("--nodes 1", erase_within="1h")
    c.create("t")
    write(c, "t", 0)
    lost = {key: s3(c, "GET", f"/turntable/{key}")[1] for key in keys(c, "packs/")}
    write(c, "t", *range(1, 9))
    stop(c)
    for key in lost:
        lose(c, key)
    c.parts[c.nodes[0]]["env"].append("TURNTABLE_ERASE_WITHIN=24s")
    start(c, "200ms")
    assert wait_until(lambda: not keys(c, "packs/"), 60), keys(c, "packs/")
    stop(c)
    must(tool(c, "backup", "b"))
    for key, body in lost.items():
        assert s3(c, "PUT", f"/turntable/{key}", body)[0] == 200
    lose_catalog(c)
    restored = tool(c, "restore", "b")
    expect(restored.returncode == 0, f"the restore misses something: {restored.stderr}")
    start(c, "200ms")
    expect(sorted(ids(c, "t") or []) == list(range(9)), f"the table has {ids(c, 't')}")
    expect(wait_until(lambda: not keys(c, "salvage/"), 60), "the copies stay")
    expect(sorted(ids(c, "t") or []) == list(range(9)), f"without the copies, the table has {ids(c, 't')}")


main(case)
