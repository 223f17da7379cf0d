"""Writes that are acknowledged after one PUT, and whose stamps never reach the store."""
import concurrent.futures
import shutil
import time
from collections.abc import Sequence
from typing import Any

from _durability_parts import Proxy, copy_disk, keys, start, stop
from _stock_etcd import Etcd
from harness import Cluster, expect, wait_until

TABLES = ["a", "b", "c"]


def stamp_of(key: str) -> int:
    return int([*key.split("."), "0"][1], 16)


class Unstamped:
    """The catalog's disk is copied as `snapshot`. Then six writes to each table are acknowledged, while the store gets no stamp and no marker."""

    def __init__(self, asleep: str | None = None, stock: bool = True, last: str = "") -> None:
        """The node `asleep` is frozen and evicted before the snapshot, so it sees none of that. Each table in `last` then gets one more write, in turn."""
        c = self.cluster = Cluster("--nodes 3")
        self.etcd = Etcd(c) if stock else None
        for table in TABLES:
            c.create(table)
        stop(c)
        self.proxy = Proxy(c)
        start(c)
        self.told: dict[tuple[str, int], int] = {}
        if asleep:
            c.pause(asleep)
        for i in range(4):  # The roles come to rest, and the lanes open.
            self.write(i)
            time.sleep(0.7)
        time.sleep(1.5)

        def refuse(request: Any) -> None:
            if request.command == "PUT" and ("/packs/" not in request.path or stamp_of(request.path) > stamped):
                raise ConnectionError
        for first in range(10, 510, 100):
            stamped = max(map(stamp_of, keys(c, "packs/") + keys(c, "stamps/")))  # A later one could ride in a pack with rows.
            self.proxy.before = refuse
            time.sleep(0.2)
            if stock:
                shutil.rmtree(c.directory / "snapshot", ignore_errors=True)
                copy_disk(c, "etcd", "snapshot")
            if self.write_unstamped(first, last):
                return
            # On a crowded machine a write may come late, or by a second uploader. It is then an anchor, and rightly waits for its stamp.
            print("a write has needed a stamp, so the snapshot is taken anew")
            self.mend_store()
            self.write(*range(first, first + 7))
            time.sleep(3)
        raise AssertionError("five times, some write was not acknowledged without a stamp")

    def write_unstamped(self, first: int, last: str) -> bool:
        self.last_id = first + 6
        for ids in range(first, first + 3), range(first + 3, first + 6):
            if not self.offer(TABLES, ids, 5):
                return False
        for table in last:
            self.packs_before_last = keys(self.cluster, "packs/")
            if not self.offer([table], [self.last_id], 5):
                return False
        return True

    def write(self, *ids: int) -> None:
        assert self.offer(TABLES, ids, 30), f"one of the ids {ids} was not acknowledged"

    def offer(self, tables: list[str], ids: Sequence[int], seconds: int) -> bool:
        """Sends each id to each table until it is acknowledged, all at once. A repeat must be told what its first attempt was."""
        def persist(table: str, i: int) -> bool:
            def send() -> int:
                reply = self.cluster.append(table, [{"id": i}], key=f"key-{i}", node=i % 2)
                return reply.json()["version"] if reply.status == 200 else 0
            if version := wait_until(send, seconds):
                first = self.told.setdefault((table, i), version)
                expect(version == first, f"id {i} of {table} was acknowledged in version {first}, and its repeat in {version}")
            return bool(version)
        with concurrent.futures.ThreadPoolExecutor(16) as pool:
            acknowledged = [sent.result() for sent in [pool.submit(persist, table, i) for table in tables for i in ids]]
        return all(acknowledged)

    def go_back(self) -> None:
        """The revision is raised, as etcd advises. Otherwise the packs' names would show the snapshot to be old."""
        assert self.etcd
        self.etcd.restore("snapshot")
        self.mend_store()

    def mend_store(self) -> None:
        self.proxy.before = lambda request: None

    def check(self, when: str, node: int = 0) -> None:
        """The first read that a node answers must have every write once, in the version that it was told."""
        found: dict[tuple[str, int], list[int]] = {}
        for table in TABLES:
            def read(table: str = table) -> Any:
                reply = self.cluster.call("GET", f"/v1/tables/{table}/rows?columns=id,_turntable_version", node=node)
                return reply.status == 200 and reply
            reply = wait_until(read, 30, 0.01)
            expect(reply, f"{when}, no read is answered: {self.cluster.log(self.cluster.nodes[node])[-400:]}")
            for row in reply.lines():
                found.setdefault((table, row["id"]), []).append(row["_turntable_version"])
        wrong = {write: (version, found.get(write)) for write, version in self.told.items() if found.get(write) != [version]}
        expect(not wrong, f"{when}, these writes were told one version and are in others: {wrong}")

    def carry_on(self) -> None:
        expect(self.cluster.await_ready(seconds=15), "not all nodes take writes again")
        self.write(10, 15, 20)
        self.check("after repeats and new writes", node=1)
