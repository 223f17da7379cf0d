# needs: python
"""Promise 1. The store loses a table's first manifest, which has the history and the names of its first writes, and the version log no longer has them.
A later pack is lost too. A writer sends all its writes again: none may land twice, and the lost one must land."""
import contextlib

import turntable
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
    writer = turntable.Client(c.url(), c.token).writer(keep=300)

    def write(n: int) -> None:
        writer.append("t", {"id": n}, producer="depot", sequence=n).result()

    stop(c)
    start(c, SHORT)
    write(1)
    await_checkpoint(c, "t")
    first = keys(c, "tables/1/manifests/")
    write(2)
    await_checkpoint(c, "t")
    stop(c)
    start(c, LONG)
    write(3)
    stop(c)
    for key in [*first, *keys(c, "packs/"), *keys(c, "stamps/"), *keys(c, "tables/1/tails/")]:
        lose(c, key)
    said = must(restore_anyway(c, "--overwrite")).said
    assert "history now starts after" in said, said
    start(c)
    assert ids(c, "t") == [1, 2]
    with contextlib.suppress(turntable.Refused):
        writer.resend("2000-01-01T00:00:00Z")
    expect(ids(c, "t") == [1, 2, 3], f"the table has {ids(c, 't')}")


main(case)
