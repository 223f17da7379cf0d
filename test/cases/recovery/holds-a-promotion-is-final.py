# takes: 45
"""docs/second-region.md: once a mirror is promoted, no mirror changes an object in its store, and each says why it stops. Readers that had gone beyond the cut are told.

The first region lives on, until a mirror stops it. One mirror runs during the promotion, one sleeps through it, one has a PUT held up until after it, and one starts later."""
import threading
import time
from typing import Any

from _durability_parts import Proxy, add_node, add_part, ids, stop, tool, write
from _ingest_kafka import batch
from _kafka_wire import Wire
from _regions import (
    add_mirror,
    await_copy_of,
    listing,
    mirror_once,
    move_nodes,
    promote,
    verify,
)
from harness import GENERATION, Cluster, expect, main, wait_until


def check_unpromoted_is_refused(c: Cluster, copy: str) -> None:
    before, spare = listing(c, "copy"), add_part(c, "spare", "catalog", 9110)
    for n, catalog in enumerate([spare, ",".join(c.info["catalog"]["endpoints"])]):
        add_node(c, f"stray-{n}", 9200 + 10 * n, catalog, copy)
        expect(wait_until(lambda name=f"stray-{n}": not c.is_running(name), 60), "a node runs on a mirror that has not been promoted")
        expect("not been promoted" in c.log(f"stray-{n}"), f"a node does not say why it refuses a mirror: {c.log(f'stray-{n}')[-300:]}")
    plain = tool(c, "restore", "--accept-loss", catalog=spare, store=copy, bare=True)
    expect(plain.returncode == 1 and "--promote" in plain.said, f"a plain restore of a mirror: {plain.said}")
    mistaken = tool(c, "restore", "--promote", "--overwrite", store=copy, bare=True)
    expect(mistaken.returncode == 1, "a promotion overwrites the first region's catalog")
    expect(listing(c, "copy") == before, "a refusal has changed the mirror's store")


def add_late_mirror(c: Cluster) -> threading.Event:
    """Leaves a mirror with an upload on its way, which arrives once the event is set."""
    held, release = threading.Event(), threading.Event()

    def hold(request: Any) -> None:
        if request.command == "PUT" and b"whole_before" in request.body:
            held.set()
            release.wait()

    class View:  # for which the proxy's store is the copy
        parts, info, nodes = {"store": c.parts["copy"]}, c.info, []

    add_mirror(c, "late", Proxy(View, before=hold).url)
    assert held.wait(60), c.log("late")
    c.pause("late")
    return release


def case() -> None:
    c = Cluster("--nodes 1")
    c.create("scans")
    write(c, "scans", 1, 2)
    copy = add_part(c, "copy", "store", 9100)
    mirror_once(c, copy)
    check_unpromoted_is_refused(c, copy)

    release = add_late_mirror(c)
    add_mirror(c, "asleep", copy, "--interval", "100ms")
    await_copy_of(c, time.time())
    c.pause("asleep")
    write(c, "scans", 3)
    written = time.time()
    add_mirror(c, "awake", copy, "--interval", "1h")  # whose only cut is its first
    await_copy_of(c, written)
    link = Wire(c)
    assert link.deliver("scans", batch([{"id": 4}, {"id": 5}])) == 0
    beyond, read = link.offsets("scans", -1)[0][2], c.call("GET", "/v1/tables/scans/rows").ok()
    version = c.call("GET", "/v1/tables/scans").ok().json()["version"]

    report = promote(c, copy)
    promoted = listing(c, "copy")
    expect(wait_until(lambda: c.call("GET", "/v1/tables/scans/rows").status == 503, 60), "the first region goes on")
    expect(c.append("scans", [{"id": 6}]).status == 503, "the first region takes a write")
    release.set()
    c.resume("asleep", "late")
    add_mirror(c, "afterwards", copy)
    for name in "awake", "asleep", "late", "afterwards":
        expect(wait_until(lambda name=name: not c.is_running(name), 60), f"the mirror that was {name} goes on")
        expect("promoted" in c.log(name).splitlines()[-1], f"the mirror that was {name} does not say why it stops: {c.log(name)[-300:]}")
    expect(tool(c, "mirror", "--once", "--to", copy).returncode == 1, "mirror --once succeeds on a promoted store")
    expect(listing(c, "copy") == promoted, f"a mirror has changed {set(listing(c, 'copy').items()) ^ set(promoted.items())}")
    again = promote(c, copy, "--overwrite")
    expect(again["resend_from"] == report["resend_from"], "a second try at the promotion gives another time")

    stop(c)
    move_nodes(c, copy)
    expect(ids(c, "scans") == [1, 2, 3], f"the promoted table has {ids(c, 'scans')}")
    link = Wire(c)
    assert link.deliver("scans", batch([{"id": n} for n in range(10, 20)])) == 0
    code, _, records, _ = link.fetch("scans", {0: beyond})[0]
    expect(code or len(records) == 10, f"a consumer that had read beyond the cut silently gets {len(records)} of 10 new records")
    follower = c.call("GET", f"/v1/tables/scans/rows?after={version}", headers={GENERATION: read.headers[GENERATION]})
    expect(follower.status == 409, f"a reader that had gone beyond the cut gets {follower.status}")

    stop(c)
    other = add_part(c, "other", "catalog", 9120)
    twice = tool(c, "restore", "--promote", catalog=other, store=copy, bare=True)
    expect(twice.returncode == 1 and "promoted already" in twice.said, f"a second promotion after nodes have run: {twice.said}")

    # Going back is a new mirror. The first region's own store is no place for it.
    second = {"catalog": c.parts["spare"]["url"], "store": copy}
    expect(tool(c, "mirror", "--once", "--to", c.parts["store"]["url"], **second).returncode == 1, "a mirror writes into the first region's store")
    home = add_part(c, "home", "store", 9130)
    mirror_once(c, home, **second)
    promote(c, home, name="other")
    move_nodes(c, home, catalog="other")
    expect(ids(c, "scans") == [1, 2, 3, *range(10, 20)], f"back in the first region the table has {ids(c, 'scans')}")
    verify(c, home, "other")


main(case)
