# takes: 60
"""Promise 1. The store takes a checkpoint, but has no room for a marker or a stamp after it, and the packs are collected. The catalog then goes back
to just before that checkpoint, and nothing shows it to be old. The checkpoint has the only copy of the rows, and must not go as garbage."""
import time
from typing import Any

from _core_tools import epoch
from _durability_parts import (
    SHORT,
    Proxy,
    copy_disk,
    get,
    ids,
    keys,
    start,
    stop,
    swap_disk,
    tool,
)
from harness import Cluster, expect, main, wait_until


def case() -> None:
    c, refused = Cluster("--nodes 1", epoch_length=SHORT), ["/data/"]

    def keep_quota(request: Any) -> None:
        if request.command == "PUT" and any(word in request.path for word in refused):
            request.refuse(507)

    c.create("t")
    stop(c)
    Proxy(c, keep_quota)
    start(c)
    c.append("t", [{"id": 1, "val": "Harrowgate"}]).ok()
    packs = {key for key in keys(c, "packs/") if b"Harrowgate" in get(c, key)}
    c.create("u")  # whose stamp has the write in the version log
    markers = len(keys(c, "rollback-markers/"))
    assert wait_until(lambda: len(keys(c, "rollback-markers/")) >= markers + 3, 60)
    refused += ["markers/", "stamps/", "packs/"]
    time.sleep(1)
    copy_disk(c, "catalog-1", "snapshot")
    refused.remove("/data/")
    assert wait_until(lambda: not packs & set(keys(c, "packs/")), 90)
    c.kill(*c.nodes)
    swap_disk(c, "catalog-1", "lost", "snapshot")
    refused.clear()
    start(c)
    end = epoch(c) + 100
    assert wait_until(lambda: epoch(c) >= end, 120)
    stop(c)
    done = tool(c, "restore", "--overwrite")
    expect(done.returncode == 0, f"after the nodes have run on, the restore says: {done.said}")
    start(c)
    expect(ids(c, "t") == [1], f"the table has {ids(c, 't')}")


main(case)
