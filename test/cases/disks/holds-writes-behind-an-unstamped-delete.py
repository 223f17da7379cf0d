"""Promise 1. Appends behind a delete are acknowledged before the store has that delete. Then all nodes crash, once with the catalog lost.
Each append must be in the version that it was told, no reader may have seen a delete that is lost, and its repeat must land.
On a crowded machine a round may miss that moment, which it prints."""
import itertools
import threading
import time
from typing import Any

from _durability_parts import (
    Proxy,
    lose_catalog,
    must,
    restore_anyway,
    start,
    stop,
    tool,
)
from harness import Cluster, expect, main, wait_until

PUT_SECONDS = 0.3


def play(c: Cluster, proxy: Proxy, table: str, loses_catalog: bool) -> None:
    told: dict[int, int] = {}
    ids, over, placed = itertools.count(1), threading.Event(), []

    def hold_up(request: Any) -> None:
        """Soon after the placeholder, the only write that a node names here, the store takes nothing more."""
        if request.command != "PUT":
            return
        if placed and time.monotonic() > placed[0] + PUT_SECONDS / 2:
            raise ConnectionError
        if deleting.is_alive() and b"auto-" in request.body[:int.from_bytes(request.body[8:12], "big")]:
            placed.append(time.monotonic())
        time.sleep(PUT_SECONDS)
        if placed and not loses_catalog and not over.is_set() and time.monotonic() > placed[0] + PUT_SECONDS:
            c.pause(*c.nodes)  # The holder never hears of it.

    def append(phase: float) -> None:
        over.wait(phase)
        while not over.is_set():
            i = next(ids)
            reply = c.append(table, [{"id": i}], key=f"key-{i}", timeout=3)
            if reply.status == 200:
                told[i] = reply.json()["version"]

    def delete() -> Any:
        return c.call("DELETE", f"/v1/tables/{table}/rows?where=id.eq.0", headers={"Idempotency-Key": "delete"})

    assert wait_until(lambda: c.append(table, [{"id": 0}], key="first").status == 200, 30)
    deleting, depots = threading.Thread(target=delete), [threading.Thread(target=append, args=[n * PUT_SECONDS / 8]) for n in range(8)]
    proxy.before = hold_up
    for depot in depots:
        depot.start()
    time.sleep(3)
    deleting.start()
    wait_until(lambda: placed or not deleting.is_alive(), 30, 0.01)
    time.sleep(4 * PUT_SECONDS)
    read = c.call("GET", f"/v1/tables/{table}/rows?where=id.eq.0", timeout=1)
    over.set()
    c.kill(*c.nodes)
    for thread in [deleting, *depots]:
        thread.join()
    proxy.before = lambda request: None
    time.sleep(2 * PUT_SECONDS)  # The last PUTs end.
    if loses_catalog:
        lose_catalog(c)
        must(restore_anyway(c, "backup"))
    start(c)

    empty = [v["version"] for v in c.versions(table) if v["kind"] == "append" and not any(w["rows"] for w in v["writes"])]
    print(f"placeholders in versions {empty}, and appends acknowledged up to {max(told.values(), default=0)}")
    expect(read.status != 200 or read.lines() or not c.rows(table, "?where=id.eq.0"), "a reader saw the delete, and its row is back")
    assert wait_until(lambda: delete().status == 200, 30)
    rows = c.rows(table, "?columns=id,_turntable_version")
    found = {row["id"]: row["_turntable_version"] for row in rows}
    expect(len(found) == len(rows) and 0 not in found, f"a row is doubled, or has outlived its delete: {rows}")
    wrong = {i: (version, found.get(i)) for i, version in told.items() if found.get(i) != version}
    expect(not wrong, f"these writes were told one version and are in another: {wrong}")


def case() -> None:
    c = Cluster("--nodes 1")
    c.create("crashed")
    c.create("restored")
    must(tool(c, "backup", "backup"))
    stop(c)
    proxy = Proxy(c)
    start(c)
    play(c, proxy, "crashed", loses_catalog=False)
    play(c, proxy, "restored", loses_catalog=True)
    must(tool(c, "verify"))


main(case)
