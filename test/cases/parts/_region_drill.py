"""The drill of docs/second-region.md: a region is lost under load, while its mirrors are killed and paused at random."""
import collections
import concurrent.futures
import dataclasses
import itertools
import math
import os
import random
import struct
import threading
import time
from collections.abc import Callable

from _durability_parts import LONG, add_part, ids
from _ingest_kafka import Connection, batch
from _regions import (
    add_mirror,
    await_copy_of,
    fail_over,
    lose_the_region,
    seconds,
    verify,
)
from harness import Cluster, expect

QUIET = [f"quiet_{n}" for n in range(20)]
TABLES = ["by_key", "by_sequence", "by_stream", "keyed", *QUIET]
WAYS, WRITERS, SECONDS = ["by_key", "by_sequence", "by_stream", "keyed", "quiet"], 2, 25
MIRRORS = ["mirror-1", "mirror-2"]


@dataclasses.dataclass
class Write:
    way: str
    writer: int
    turn: int
    records: bytes  # as a Kafka batch
    acknowledged: float = math.inf

    @property
    def id(self) -> int:
        return self.turn * WRITERS + self.writer

    @property
    def table(self) -> str:
        return QUIET[self.turn % len(QUIET)] if self.way == "quiet" else self.way

    @property
    def key(self) -> int:
        """In the keyed table, where each writer has ten keys."""
        return self.id % (10 * WRITERS)


def sender(c: Cluster) -> Callable[[Write], bool]:
    """Returns a function that tries a write once, and says whether it was acknowledged."""
    links: list[Connection] = []

    def send(w: Write) -> bool:
        if w.way == "by_stream":
            try:
                links[:] = links or [Connection(c, random.randrange(len(c.nodes)))]
                return not links[0].send(w.table, w.records)
            except (OSError, AssertionError, struct.error):
                links.clear()
                return False
        row = {"k": w.key, "id": w.id} if w.way == "keyed" else {"id": w.id}
        sequence = {"Turntable-Producer": f"depot-{w.writer}", "Turntable-Sequence": str(w.turn + 1)}
        name = sequence if w.way == "by_sequence" else {"Idempotency-Key": f"key-{w.id}"}
        return bool(c.append(w.table, [row], headers=name, node=random.randrange(len(c.nodes)), timeout=10).status == 200)

    return send


def harm(c: Cluster, draws: random.Random) -> None:
    """Kills and pauses the mirrors, and kills a node once."""
    end, node_killed = time.monotonic() + SECONDS, False
    while time.monotonic() < end:
        time.sleep(draws.uniform(0, 2.5))
        mirror = draws.choice(MIRRORS)
        if draws.random() < 0.25:
            c.pause(mirror)
            time.sleep(draws.uniform(0, 3))
            c.resume(mirror)
        else:
            expect(c.is_running(mirror), f"a mirror has ended by itself: {c.log(mirror)[-600:]}")
            c.kill(mirror)
            c.start(mirror)
        if not node_killed and time.monotonic() > end - SECONDS / 2:
            node_killed = True
            c.kill(c.nodes[-1])
            c.start(c.nodes[-1])


def write_until_the_region_is_lost(c: Cluster, draws: random.Random) -> tuple[list[Write], float]:
    writes: list[Write] = []
    lost = threading.Event()

    def writer(way: str, n: int, producer: int) -> None:
        send = sender(c)
        for turn in itertools.takewhile(lambda _: not lost.wait(0.01), itertools.count()):
            w = Write(way, n, turn, batch([{"id": turn * WRITERS + n}], producer, 0, turn) if way == "by_stream" else b"")
            writes.append(w)
            while not send(w):
                if lost.wait(0.1):
                    return
            w.acknowledged = time.time()

    with concurrent.futures.ThreadPoolExecutor(len(WAYS) * WRITERS) as pool:
        writers = [pool.submit(writer, way, n, Connection(c).new_id()) for way in WAYS for n in range(WRITERS)]
        try:
            harm(c, draws)
            await_copy_of(c, time.time() - 15)
            failed_at = time.time()
            lose_the_region(c)
        finally:
            lost.set()
    for done in writers:
        done.result()
    return writes, failed_at


def check_the_cut(c: Cluster, writes: list[Write], resend_from: float) -> int:
    """Each writer must have all its writes up to one, and that one must be late enough. Returns how many acknowledged writes are lost."""
    lost = 0
    for table in set(TABLES) - {"keyed"}:
        kept = set(ids(c, table))
        for writer in range(WRITERS):
            own = [w for w in writes if (w.table, w.writer) == (table, writer)]
            lacking = [w for w in own if w.id not in kept]
            expect(lacking == own[len(own) - len(lacking):], f"{table} has a hole: it lacks {[w.id for w in lacking[:5]]}, and has later writes")
            # The time allows eight epochs for clocks that differ, and here they don't.
            expect(all(w.acknowledged >= resend_from + 7 for w in lacking), f"{table} lacks writes that were acknowledged before resend_from")
            lost += sum(w.acknowledged < math.inf for w in lacking)
    return lost


def send_again(c: Cluster, writes: list[Write], resend_from: float) -> None:
    def repeat(way: str, writer: int) -> None:
        send = sender(c)
        for w in writes:
            if (w.way, w.writer) == (way, writer) and w.acknowledged >= resend_from:
                expect(any(send(w) or time.sleep(0.2) for _ in range(50)), f"the repeat of {w.id} in {w.table} is not acknowledged")

    with concurrent.futures.ThreadPoolExecutor(len(WAYS) * WRITERS) as pool:
        list(pool.map(lambda args: repeat(*args), itertools.product(WAYS, range(WRITERS))))


def drill(flags: str) -> str:
    seed = int(os.environ.get("SEED") or random.randrange(1 << 32))
    print("SEED", seed)
    c = Cluster(flags, epoch_length="1s")
    for table in set(TABLES) - {"keyed"}:
        c.create(table)
    c.call("PUT", "/v1/tables/keyed", {"columns": [{"name": "k", "type": "long", "required": True}, {"name": "id", "type": "long"}], "key": ["k"]}).ok()
    copy = add_part(c, "copy", "store", 9100)
    for name in MIRRORS:
        add_mirror(c, name, copy, "--interval", "500ms")
    writes, failed_at = write_until_the_region_is_lost(c, random.Random(seed))

    resend_from = seconds(fail_over(c, copy, epoch_length=LONG)["resend_from"])
    expect(failed_at - resend_from <= 60, f"clients must send the last {failed_at - resend_from:.0f} s again")
    lost = check_the_cut(c, writes, resend_from)
    send_again(c, writes, resend_from)
    for table in set(TABLES) - {"keyed"}:
        got, want = collections.Counter(ids(c, table)), collections.Counter(w.id for w in writes if w.table == table)
        expect(got == want, f"{table} lacks {sorted(want - got)[:20]}, and has too many of {sorted(got - want)[:20]}")
    newest, rows = {w.key: w.id for w in writes if w.way == "keyed"}, sorted((row["k"], row["id"]) for row in c.rows("keyed"))
    expect(rows == sorted(newest.items()), f"the keyed table has {rows}, and not {newest}")
    verify(c, copy)
    return f"{lost} of {len(writes)} writes were lost, and each is there once after sending the last {failed_at - resend_from:.0f} s again"
