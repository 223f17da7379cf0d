# fails: the table has \[1, 2, 1\]
"""Promise 1. The store loses a table's first manifest, which has the history and the names of its first writes, and the version log no longer has them.
A write from there is sent again without its receipt. It must not land twice."""
from _durability_parts import (
    LONG,
    SHORT,
    await_checkpoint,
    ids,
    keys,
    lose,
    must,
    restore_anyway,
    start,
    stop,
)
from harness import Cluster, expect, main


def case() -> None:
    c = Cluster("--nodes 1")
    c.create("t")

    def write(n: int):
        return c.append("t", [{"id": n}], headers={"Turntable-Producer": "depot", "Turntable-Sequence": str(n)})

    stop(c)
    start(c, SHORT)
    write(1).ok()
    await_checkpoint(c, "t")
    first = keys(c, "tables/1/manifests/")
    write(2).ok()
    await_checkpoint(c, "t")
    stop(c)
    for key in [*first, *keys(c, "packs/"), *keys(c, "stamps/"), *keys(c, "tables/1/tails/")]:
        lose(c, key)
    must(restore_anyway(c, "--overwrite"))
    start(c, LONG)
    write(1)
    expect(ids(c, "t") == [1, 2], f"the table has {ids(c, 't')}")


main(case)
