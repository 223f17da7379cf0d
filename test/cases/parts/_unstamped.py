"""Writes that are acknowledged after one PUT, and whose stamps never reach the store."""
import concurrent.futures
import time
from typing import Any

from _durability_parts import Proxy, copy_disk, start, stop
from _stock_etcd import Etcd
from harness import Cluster, expect, wait_until

TABLES = ["a", "b", "c"]


class Unstamped:
    """The catalog's disk is copied as `snapshot`. Then six writes to each table are acknowledged, while the store gets no stamp and no marker."""

    def __init__(self, asleep: str | None = None, stock: bool = True) -> None:
        """The node `asleep` is frozen and evicted before the snapshot, so it sees none of that."""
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
            if request.command == "PUT" and "/packs/" not in request.path:
                raise ConnectionError
        self.proxy.before = refuse
        time.sleep(0.2)
        if stock:
            copy_disk(c, "etcd", "snapshot")
        self.write(10, 11, 12)
        self.write(13, 14, 15)

    def write(self, *ids: int) -> None:
        """Sends each id to each table until it is acknowledged, all at once. A repeat must be told what its first attempt was."""
        def persist(table: str, i: int) -> None:
            def send() -> int:
                reply = self.cluster.append(table, [{"id": i}], key=f"key-{i}", node=i % 2)
                return reply.json()["version"] if reply.status == 200 else 0
            version = wait_until(send, 30)
            assert version, f"id {i} was not acknowledged"
            first = self.told.setdefault((table, i), version)
            expect(version == first, f"id {i} of {table} was acknowledged in version {first}, and its repeat in {version}")
        with concurrent.futures.ThreadPoolExecutor(16) as pool:
            for sent in [pool.submit(persist, table, i) for table in TABLES for i in ids]:
                sent.result()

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
