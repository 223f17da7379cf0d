"""docs/recovery.md: `verify` names what is wrong. The catalog comes back from a snapshot that lacks acknowledged writes, so the nodes refuse it.
Each of its tables is sound in itself, but `verify` must not exit with 0."""
from _durability_parts import *
from harness import *


def case():
    c = Cluster("--nodes 1")
    c.create("t")
    write(c, "t", 1)
    must(tool(c, "verify"))
    copy_disk(c, "catalog-1", "snapshot")
    write(c, "t", *range(2, 30))
    stop(c)
    starts = c.log("catalog-1").count("is serving")
    swap_disk(c, "catalog-1", "lost", "snapshot")
    assert wait_until(lambda: c.log("catalog-1").count("is serving") > starts, 30)
    done = tool(c, "verify")
    assert "t: ok" in done.said
    expect(done.returncode != 0 and "older" in done.said, f"verify exits with {done.returncode}: {done.said}")


main(case)
