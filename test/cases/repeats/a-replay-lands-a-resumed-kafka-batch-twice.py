# takes: 40
"""docs/guarantees.md: "An idempotent producer's records land once and in order".

A topic passes to another table, in which its producer's next batch may resume the stream "unless that has had a write since this version".
That version is a checkpoint of which the store has no stamp. The batch and its repeat reach packs through two nodes, which crash, and the
catalog goes back to before the checkpoint. The replay gives the batch the checkpoint's version, and must not take the repeat for a new one."""
import contextlib
import os
import threading
import time
from typing import Any

from _durability_parts import Proxy, copy_disk, start, stop
from _ingest_kafka import Connection, batch
from _stock_etcd import Etcd
from _unstamped import stamp_of
from harness import Cluster, expect, in_time, main, wait_until

MARK = "the-resumed-batch"


class Store:
    """Holds a checkpoint's manifest up. Once it is `refusing`, it takes no new stamp, and stores the packs with the batch but does not say so."""

    def __init__(self) -> None:
        self.stamped, self.refusing, self.refused, self.most_copies = 0, False, 0, 0
        self.has_manifest, self.may_land, self.may_answer = threading.Event(), threading.Event(), threading.Event()

    def before(self, request: Any) -> None:
        if request.command != "PUT":
            return
        if ".manifest" in request.path:
            self.has_manifest.set()
            self.may_land.wait()
        is_stamped = "/packs/" in request.path or "/stamps/" in request.path
        is_newer = is_stamped and stamp_of(request.path) > self.stamped
        if self.refusing and (is_newer or "/rollback-markers/" in request.path):
            self.refused += is_newer
            raise ConnectionError
        if is_newer:
            self.stamped = stamp_of(request.path)

    def after(self, request: Any) -> None:
        if request.command == "PUT" and MARK.encode() in request.body:
            self.most_copies = max(self.most_copies, request.body.count(MARK.encode()))
            self.may_answer.wait()


def checkpoints(c: Cluster) -> int:
    """It goes by the metrics, since a read would have the checkpoint stamped."""
    lines = [line for node in c.nodes for line in c.call("GET", "/metrics", node=node).text.splitlines()]
    return sum(int(line.split()[1]) for line in lines if line.startswith("turntable_checkpoints_total"))


def case() -> str:
    c = Cluster("--nodes 2")
    etcd, store = Etcd(c), Store()
    stop(c)
    proxy = Proxy(c, store.before, store.after)
    start(c)
    c.create("live")
    link = Connection(c)
    producer = link.new_id()
    assert link.deliver("live", batch([{"id": 0}], producer, 0, 0)) == 0
    c.call("PATCH", "/v1/tables/live", {"name": "old"}).ok()
    c.create("live")
    for i in range(10, 14):  # The lane opens, and both nodes learn of the new table.
        c.append("live", [{"id": i}], node=i).ok()
        time.sleep(0.5)
    for node in 0, 1:  # The table's owner gets enough for one checkpoint. A second would ask for the stamp of the first.
        if not store.has_manifest.wait(4 * node):
            for i in range(20, 25):
                c.append("live", [{"id": i, "val": os.urandom(7 << 19).hex()}], node=node).ok()
    assert store.has_manifest.wait(60)
    time.sleep(2)  # All is stamped, and the checkpoint won't go through the lane.
    store.refusing = True
    time.sleep(0.2)
    copy_disk(c, "etcd", "snapshot")
    before = checkpoints(c)
    store.may_land.set()
    assert wait_until(lambda: checkpoints(c) > before, 20, 0.01)
    in_time(not store.refused, "something else has needed a stamp")

    resumed = batch([{"id": 1, "val": MARK}], producer, 0, 1)

    def send(link: Connection) -> None:
        with contextlib.suppress(Exception):  # Its node is killed.
            link.send("live", resumed)
    for link in [Connection(c, node) for node in (0, 1)]:
        threading.Thread(target=send, args=[link], daemon=True).start()
    assert wait_until(lambda: store.most_copies >= 2 or store.refused, 10, 0.01), "the nodes have neither uploaded both copies nor asked for a stamp"
    c.kill(*c.nodes)
    copies = store.most_copies
    etcd.restore("snapshot")
    proxy.before = lambda request: None
    store.may_answer.set()
    start(c)
    assert Connection(c).deliver("live", resumed, tries=100) == 0
    versions = [row["_turntable_version"] for row in c.rows("live", "?where=id.eq.1&columns=_turntable_version")]
    expect(len(versions) == 1, f"the acknowledged batch is in the versions {versions}")
    return f"{copies} copies had reached a pack before the crash"


main(case)
