"""Reads that have seen a checkpoint's version while the store had no stamp of it, and a catalog that then forgets that checkpoint."""
import os
import threading
import time
from typing import Any

from _durability_parts import Proxy, copy_disk, start, stop
from _stock_etcd import Etcd
from _unstamped import stamp_of
from harness import Cluster, expect, in_time, wait_until


class ForgottenCheckpoint:
    """When this has been made, the node is dead and the catalog has gone back. `seen` has the ids that reads gave for each version."""

    def __init__(self) -> None:
        c = self.cluster = Cluster("--nodes 1")
        self.etcd = Etcd(c)
        c.create("t")
        stop(c)
        self.stamped, self.refusing, self.has_manifest, self.may_land = 0, False, threading.Event(), threading.Event()
        proxy = Proxy(c, self.before)
        start(c)
        self.seen: dict[int, list[int]] = {}
        for i in range(10, 14):  # The lane opens.
            c.append("t", [{"id": i}]).ok()
            time.sleep(0.5)
        time.sleep(1.5)
        for i in range(6):  # These are enough for a checkpoint, whose manifest is held up.
            c.append("t", [{"id": i, "val": os.urandom(7 << 19).hex()}]).ok()
        assert self.has_manifest.wait(60)
        self.read()
        self.refusing = True
        time.sleep(0.2)
        copy_disk(c, "etcd", "snapshot")
        in_time(c.append("t", [{"id": 20}], timeout=3).status == 200, "a write has needed a stamp")
        self.may_land.set()  # The node is busy, so the checkpoint goes through the lane.
        in_time(wait_until(lambda: self.read() and self.earlier_root_reads(), 3, 0.01), "the checkpoint has needed a stamp")
        c.kill(*c.nodes)
        self.etcd.restore("snapshot")
        proxy.before = lambda request: None

    def before(self, request: Any) -> None:
        if request.command != "PUT":
            return
        if ".manifest" in request.path:
            self.has_manifest.set()
            self.may_land.wait()
        is_pack, is_evidence = "/packs/" in request.path, "/stamps/" in request.path or "/rollback-markers/" in request.path
        if self.refusing and (is_evidence or is_pack and stamp_of(request.path) > self.stamped):
            raise ConnectionError
        if is_pack or "/stamps/" in request.path:
            self.stamped = max(self.stamped, stamp_of(request.path))

    def read(self) -> bool:
        reply = self.cluster.call("GET", "/v1/tables/t/rows?columns=id", timeout=1)
        if reply.status == 200:
            self.seen[int(reply.headers["Turntable-Version"])] = [row["id"] for row in reply.lines()]
        return bool(reply.status == 200)

    def earlier_root_reads(self) -> int:
        lines = self.cluster.call("GET", "/metrics").text.splitlines()
        return sum(int(line.split()[1]) for line in lines if line.startswith("turntable_earlier_root_reads_total"))

    def check(self) -> str:
        c, last = self.cluster, max(self.seen)
        landed = c.append("t", [{"id": 30}]).ok().json()["version"]
        expect(landed > last, f"a reader has seen version {last}, and a new write has got version {landed}")
        for version, ids in self.seen.items():
            now = [row["id"] for row in c.rows("t", f"?columns=id&version={version}")]
            expect(now == ids, f"version {version} had the ids {ids}, and now has {now}")
        kinds = {v["version"]: v["kind"] for v in c.versions("t")}
        return f"the last version that was read is now of the kind {kinds[last]}"
