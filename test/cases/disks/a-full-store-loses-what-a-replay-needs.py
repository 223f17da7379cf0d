# takes: 45
"""Promise 1. A store has no room for the version log, while writes are still acknowledged and a checkpoint archives some of them. Then it takes nothing.
Garbage collection runs, and the catalog is lost. A restore must bring back every acknowledged write. Short epochs only compress time."""
import re
import threading
from typing import Any

from _durability_parts import (
    SHORT,
    Proxy,
    await_checkpoint,
    ids,
    keys,
    lose_catalog,
    put,
    restore_anyway,
    start,
    stop,
    write,
)
from harness import Cluster, expect, main, wait_until


def case() -> None:
    c, refused, told = Cluster("--nodes 1", epoch_length=SHORT), ["nothing"], [0, 1]
    archiving, may_archive = threading.Event(), threading.Event()

    def keep_quota(request: Any) -> None:
        if request.command == "PUT" and "/manifests/" in request.path and refused[0] != "nothing":
            archiving.set()
            may_archive.wait(10)
        if request.command == "PUT" and request.body and re.search(refused[0], request.path):
            request.send_response_only(507)
            request.send_header("Content-Length", 0)
            request.send_header("Connection", "close")
            request.end_headers()
            raise ConnectionError

    def offer(i: int) -> None:
        if c.append("t", [{"id": i}], key=f"key-{i}").status == 200:  # On a slow machine it may be an anchor, and get 504.
            told.append(i)

    c.create("t")
    c.create("u")
    stop(c)
    proxy = Proxy(c, keep_quota)
    start(c)
    write(c, "t", 0)
    await_checkpoint(c, "t")
    write(c, "t", 1)
    refused[0] = "/stamps/|/packs/.*_"
    offer(2)
    archiving.wait(10)
    offer(3)
    may_archive.set()
    wait_until(lambda: "checkpoint" in [version["kind"] for version in c.versions("t")[3:]], 10)
    refused[0] = "/"

    bait = "tables/2/data/00000001-" + "a" * 20 + ".parquet"
    put(c, bait, b"x")
    expect(wait_until(lambda: bait not in keys(c, "tables/2/"), 150), "the full store keeps another table's garbage")
    c.kill(*c.nodes)
    proxy.before = lambda request: None
    lose_catalog(c)
    restore_anyway(c)
    start(c)
    missing = sorted(set(told) - set(ids(c, "t") or []))
    expect(not missing, f"the acknowledged ids {missing} are lost")


main(case)
