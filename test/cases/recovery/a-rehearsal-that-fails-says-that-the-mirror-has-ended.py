"""docs/second-region.md: the mirror goes on during a rehearsal. docs/reference/mirror.md: a rehearsal finds damage in the copy, and the mirror mends what is deleted.

A bundle in the copy has rotted. The rehearsal names the loss, but tells the operator that the mirror has been ended."""
from _durability_parts import add_part, get, ids, keys, lose, put, tool, write
from _regions import fail_over, lose_the_region, mirror_once
from harness import Cluster, expect, main


def case() -> None:
    c = Cluster("--nodes 1")
    copy = add_part(c, "copy", "store", 9100)
    c.create("scans")
    write(c, "scans", 1, 2)
    mirror_once(c, copy)
    (bundle,) = (key for key in keys(c, "mirror-cuts/", "copy") if key.endswith(".bundle"))
    put(c, bundle, get(c, bundle, "copy")[:-1], "copy")

    stage = {"catalog": add_part(c, "stage-catalog", "catalog", 9120), "store": add_part(c, "stage", "store", 9130)}
    done = tool(c, "restore", "--rehearse", copy, bare=True, **stage)
    expect(done.returncode == 1 and "would lose data" in done.said and "has been ended" not in done.said, f"the rehearsal says: {done.said}")
    lose(c, bundle, "copy")
    mirror_once(c, copy)
    lose_the_region(c)
    fail_over(c, copy)
    expect(ids(c, "scans") == [1, 2], f"the mended copy has {ids(c, 'scans')}")


main(case)
