# takes: 40
"""docs/second-region.md: "Leave the mirror running: it stops them once it reaches both regions". That is the first region's nodes, and never the promoted cluster.

The first region's catalog is lost, and its store is out of reach. The new catalog gets the old one's address, as it does when a name is moved, and the copy is promoted into it.
When the old store answers again, the mirror takes the catalog at that address for the first region's, and the new cluster refuses all reads and writes.
The second part does the same after the new cluster has lost its catalog too. With CONTROL=1 the old store stays away."""
import os
import time

from _durability_parts import (
    add_part,
    ids,
    lose_catalog,
    must,
    set_flag,
    start,
    stop,
    tool,
    write,
)
from _regions import add_mirror, await_copy_of
from harness import Cluster, expect, main, wait_until


def check_goes_on(c: Cluster, copy: str, *rows: int) -> None:
    if not os.environ.get("CONTROL"):
        expect(wait_until(lambda: not c.is_running("mirror"), 90), f"the mirror goes on: {c.log('mirror')[-400:]}")
    checked = tool(c, "verify", store=copy)
    expect(checked.returncode == 0, f"the promoted cluster has been stopped: {checked.said}. The mirror says: {c.log('mirror')[-300:]}")
    write(c, "scans", rows[-1])
    expect(ids(c, "scans") == list(rows), f"the promoted cluster has {ids(c, 'scans')}")


def case() -> None:
    c = Cluster("--nodes 1")
    copy = add_part(c, "copy", "store", 9100)
    c.create("scans")
    write(c, "scans", 1)
    add_mirror(c, "mirror", copy, "--interval", "200ms")
    await_copy_of(c, time.time())

    c.kill(*c.nodes, "store")
    lose_catalog(c)
    must(tool(c, "restore", "--promote", store=copy, bare=True))
    set_flag(c, "--store", copy)
    start(c)
    write(c, "scans", 2)
    if not os.environ.get("CONTROL"):
        c.start("store")
    check_goes_on(c, copy, 1, 2, 3)

    stop(c)
    lose_catalog(c)
    must(tool(c, "restore", "--accept-loss", store=copy, bare=True))
    start(c)
    c.kill("mirror")
    c.start("mirror")
    check_goes_on(c, copy, 1, 2, 3, 4)


main(case)
