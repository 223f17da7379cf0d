"""docs/reference/restore.md: a lost write whose rows had all been deleted stays a duplicate. Here it has had no checkpoint yet."""
from _durability_parts import (
    ids,
    keys,
    lose,
    must,
    restore_anyway,
    start,
    stop,
    tool,
    write,
)
from harness import Cluster, expect, main


def case() -> None:
    c = Cluster("--nodes 1")
    c.create("t")
    write(c, "t", 1)
    before = set(keys(c, "packs/"))
    write(c, "t", 2, 3)
    packs = set(keys(c, "packs/")) - before

    def delete() -> None:
        c.call("DELETE", "/v1/tables/t/rows?where=id.eq.2", headers={"Idempotency-Key": "delete"}).ok()

    delete()
    stop(c)
    for key in packs:
        lose(c, key)
    must(restore_anyway(c, "--overwrite"))
    start(c)
    write(c, "t", 1, 2, 3)
    delete()
    expect(ids(c, "t") == [1, 3], f"after everything is sent again, the table has {ids(c, 't')}")
    must(tool(c, "verify"))


main(case)
