# takes: 30
"""docs/reference/restore.md: the deletes of a lost manifest "are taken from a copy of their ids".

Two rows are deleted, and garbage collection takes the packs and all else that it may. The store then loses the only manifest."""
from _durability_parts import (
    SHORT,
    await_checkpoint,
    ids,
    keys,
    lose,
    must,
    start,
    stop,
    tool,
)
from harness import Cluster, expect, main, wait_until


def case():
    c = Cluster("--nodes 1", epoch_length=SHORT)
    c.create("t")
    c.append("t", [{"id": i} for i in range(40)]).ok()
    c.call("DELETE", "/v1/tables/t/rows?where=id.in.[0,1]").ok()
    await_checkpoint(c, "t")
    assert wait_until(lambda: not any(keys(c, folder) for folder in ("packs/", "tables/1/deletes/", "tables/1/spares/")), 120)
    stop(c)
    lose(c, keys(c, "tables/1/manifests/")[-1])
    must(tool(c, "restore", "--overwrite", "--accept-loss"))
    start(c)
    rows = ids(c, "t")
    expect(rows == list(range(2, 40)), f"the rows 0 and 1 of 40 were deleted, and the table has {rows}")


main(case)
