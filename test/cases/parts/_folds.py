"""A history of writers, readers, followers and operators, over enough tables that each fold takes many steps."""
import collections
import concurrent.futures
import contextlib
import http.client
import itertools
import json
import random
import threading
import urllib.parse

from _steady_load import metric
from harness import Cluster, expect, wait_until

FOLLOWED = 4  # tables, which get half of the writes


class History:
    """Its clients judge their own answers, and `judge` does the rest."""

    def __init__(self, c: Cluster, tables: int, writers: int = 8) -> None:
        self.cluster, self.tables = c, [f"t{n}" for n in range(tables)]
        self.acknowledged: dict[str, dict[int, int]] = collections.defaultdict(dict)  # by table: id → version
        self.followed: dict[tuple[str, int], list[tuple[int, int]]] = {}
        self.findings: list[str] = []
        self.reads, self.ids = 0, itertools.count(1)
        self.written, self.ended = threading.Event(), threading.Event()
        with concurrent.futures.ThreadPoolExecutor(8) as pool:
            list(pool.map(c.create, self.tables))
        self.pool = concurrent.futures.ThreadPoolExecutor(64)
        self.writers = [self.pool.submit(self.write, random.Random(n)) for n in range(writers)]
        for n, table in enumerate(self.tables[:FOLLOWED]):
            self.pool.submit(self.follow, table, n)

    def count(self) -> int:
        return sum(map(len, list(self.acknowledged.values())))

    def await_writes(self, more: int = 300) -> None:
        wanted = self.count() + more
        expect(wait_until(lambda: self.count() >= wanted, 90), "the writes do not go on")

    def write(self, chance: random.Random) -> None:
        """Reads each write back through another node, and with it the table's last few."""
        c = self.cluster
        while not self.written.is_set():
            table, row = chance.choice(chance.choice([self.tables, self.tables[:FOLLOWED]])), next(self.ids)
            while (reply := c.append(table, [{"id": row}], key=f"k{row}", node=chance.randrange(60), timeout=3)).status != 200:
                if self.ended.wait(0.1):
                    return
            version = self.acknowledged[table][row] = reply.json()["version"]
            after = max(version - chance.choice([1, 3, 40]), 0)
            known = {(i, v) for i, v in list(self.acknowledged[table].items()) if v > after}
            reply = c.call("GET", f"/v1/tables/{table}/rows?columns=id,_turntable_version&after={after}", node=chance.randrange(60), timeout=3)
            if reply.status == 200:
                self.reads += 1
                if lacking := known - {(r["id"], r["_turntable_version"]) for r in reply.lines()}:
                    self.findings.append(f"a read of {table} after version {after} lacks {sorted(lacking)[:3]}")
            elif reply.status not in (0, 429, 503) or "unreadable" in reply.text:
                self.findings.append(f"a read of {table} got {reply.status}: {reply.text[:200]}")

    def follow(self, table: str, first_node: int) -> None:
        c, mark, rows = self.cluster, 0, self.followed.setdefault((table, first_node), [])
        for node in itertools.takewhile(lambda _: not self.ended.wait(0.1), itertools.count(first_node)):
            link, unmarked = http.client.HTTPConnection(urllib.parse.urlsplit(c.url(node)).netloc, timeout=3), []
            with contextlib.closing(link), contextlib.suppress(OSError, http.client.HTTPException, json.JSONDecodeError):
                link.request("GET", f"/v1/tables/{table}/rows?columns=id,_turntable_version&follow=true&marks=true&after={mark}",
                             headers={"Authorization": f"Bearer {c.token}"})
                reply = link.getresponse()
                for line in map(json.loads, filter(bytes.strip, reply if reply.status == 200 else [])):
                    if "_turntable_mark" in line:
                        rows += unmarked
                        mark, unmarked = line["_turntable_mark"], []
                    elif "id" in line:
                        unmarked.append((line["id"], line["_turntable_version"]))

    def judge(self) -> None:
        c = self.cluster
        self.written.set()
        for writer in self.writers:
            writer.result(60)
        print(self.count(), "writes and", self.reads, "reads")
        expect(not self.findings, f"{len(self.findings)} wrong answers, such as: {self.findings[:3]}")
        found = {}
        for n, table in enumerate(self.tables):
            found[table] = [(r["id"], r["_turntable_version"]) for r in c.rows(table, "?columns=id,_turntable_version", node=n)]
            wrong = set(found[table]) ^ set(self.acknowledged[table].items())
            expect(not wrong and len(found[table]) == len(self.acknowledged[table]), f"{table} has lost, doubled or moved writes: {sorted(wrong)[:5]}")
        for (table, _), rows in self.followed.items():
            expect(wait_until(lambda rows=rows, table=table: rows == found[table], 15), f"the follower of {table} has other rows than its {len(found[table])}: {len(rows)}")
        self.ended.set()

    def unfolded(self) -> int:
        """Asks the catalog through a read, since a node shows what it saw last."""
        self.cluster.call("GET", f"/v1/tables/{self.tables[0]}")
        return int(metric(self.cluster, "turntable_unfolded_swaps", 0))
