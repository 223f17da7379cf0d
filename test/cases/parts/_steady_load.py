"""A steady load of named writes, each timed from when it was due."""
import asyncio
import concurrent.futures
import contextlib
import dataclasses
import itertools
import json
import re
import resource
import time
import urllib.parse

from harness import expect, wait_until

PATIENCE = 15  # The seconds for which a fault may delay a write.


@dataclasses.dataclass
class Write:
    id: int
    table: str
    due: float
    ended: float = None
    version: int = None  # once it is acknowledged

    @property
    def wait(self):
        return (self.ended or time.monotonic()) - self.due


class Load:
    """Begins so many writes a second, however long the earlier ones take. Each goes round the nodes under its key until it is acknowledged."""

    def __init__(self, c, rate, tables=1, try_timeout=10):
        self.cluster, self.rate, self.try_timeout = c, rate, try_timeout
        self.tables, self.writes, self.refusal = [f"t{n}" for n in range(tables)], [], "none"
        self.beginning, self.retrying, self.idle = True, True, {name: [] for name in c.nodes}
        resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
        with concurrent.futures.ThreadPoolExecutor(8) as pool:
            list(pool.map(c.create, self.tables))
        self.running = concurrent.futures.ThreadPoolExecutor(1).submit(asyncio.run, self.run())

    def stop(self, seconds=0):
        """Begins no more writes, and gives those under way so long to end."""
        self.beginning = False
        wait_until(lambda: all(w.version for w in self.writes), seconds)
        self.retrying = False
        self.running.result()

    def send_the_rest(self, seconds):
        """After stop, sends the writes again that have no acknowledgment. Each must get one within so long."""
        async def send():
            rest = asyncio.gather(*(self.deliver(w) for w in self.writes if not w.version))
            await asyncio.wait([rest], timeout=seconds)
            self.retrying = False
            await rest
        self.retrying, self.idle = True, {name: [] for name in self.idle}  # The old connections have ended with their loop.
        asyncio.run(send())
        left = sum(not w.version for w in self.writes)
        expect(not left, f"{seconds} s after the fault, {left} writes still have no acknowledgment; last refusal: {self.refusal}")

    def overdue(self):
        """Says which writes have waited too long, if any."""
        late = [w for w in self.writes if w.wait > PATIENCE]
        return late and f"{len(late)} of {len(self.writes)} writes waited over {PATIENCE} s, and {sum(not w.version for w in late)} were never acknowledged"

    def check(self):
        """Every acknowledged write must be in its table once, in the version that it was told."""
        found = {}
        for table in self.tables:
            for row in self.cluster.rows(table, "?columns=id,_turntable_version"):
                found.setdefault((table, row["id"]), []).append(row["_turntable_version"])
        wrong = [w.id for w in self.writes if w.version and found.get((w.table, w.id)) != [w.version]]
        expect(not wrong, f"{len(wrong)} acknowledged writes are lost, doubled or misplaced, such as {wrong[:5]}")

    async def run(self):
        began, tasks = time.monotonic(), []
        while self.beginning:
            n = len(self.writes)
            self.writes.append(Write(n, self.tables[n % len(self.tables)], began + n / self.rate))
            tasks.append(asyncio.create_task(self.deliver(self.writes[-1])))
            await asyncio.sleep(began + (n + 1) / self.rate - time.monotonic())
        while self.retrying:
            await asyncio.sleep(0.05)
        for task in filter(asyncio.Task.done, tasks):
            task.result()

    async def deliver(self, w):
        nodes = self.cluster.nodes
        try:
            for attempt in itertools.takewhile(lambda _: self.retrying, itertools.count()):
                with contextlib.suppress(OSError, EOFError, asyncio.TimeoutError):
                    status, answer = await asyncio.wait_for(self.post(w, nodes[(w.id + attempt) % len(nodes)]), self.try_timeout)
                    if status == 200:
                        w.version = answer["version"]
                        return
                    self.refusal = f"{status} {answer.get('detail')}"
                await asyncio.sleep(min(0.1 * 2 ** attempt, 1))
        finally:
            w.ended = time.monotonic()

    async def post(self, w, node):
        url, body = urllib.parse.urlsplit(self.cluster.url(node)), json.dumps({"id": w.id, "val": f"{w.id:0100}"})
        reader, writer = self.idle[node].pop() if self.idle[node] else await asyncio.open_connection(url.hostname, url.port)
        try:
            writer.write(f"POST /v1/tables/{w.table}/rows HTTP/1.1\r\nHost: {url.netloc}\r\nAuthorization: Bearer {self.cluster.token}\r\n"
                         f"Idempotency-Key: key-{w.id}\r\nContent-Type: application/x-ndjson\r\nContent-Length: {len(body)}\r\n\r\n{body}".encode())
            head = (await reader.readuntil(b"\r\n\r\n")).lower()
            answer = await reader.readexactly(int(head.partition(b"content-length:")[2].split()[0]))
        except BaseException:
            writer.close()
            raise
        if b"connection: close" in head:
            writer.close()
        else:
            self.idle[node].append((reader, writer))
        return int(head.split()[1]), json.loads(answer)


def percentile(writes, share):
    return sorted(w.wait for w in writes)[min(int(share * len(writes)), len(writes) - 1)]


def metric(c, name, node):
    return float(re.search(rf"^{name} (\S+)", c.call("GET", "/metrics", node=node).ok().text, re.MULTILINE)[1])


def evictions(c):
    return int(sum(metric(c, "turntable_evictions_total", node) for node in c.nodes))
