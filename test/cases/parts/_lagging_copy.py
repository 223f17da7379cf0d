"""A region is lost while its bucket is copied object by object, each after a random lag. One run gives several such copies."""
import collections
import concurrent.futures
import dataclasses
import datetime
import itertools
import json
import math
import random
import re
import threading
import time
from collections.abc import Callable
from typing import Any

from _durability_parts import (
    LONG,
    Proxy,
    add_part,
    get,
    ids,
    keys,
    must,
    put,
    restore_anyway,
    set_flag,
    start,
    stop,
    tool,
)
from _ingest_kafka import Connection, batch
from harness import Cluster, expect

TABLES, SECONDS, INVALID_RECORD = ["by_key", "by_sequence", "by_stream"], 12, 87
WRITERS = 3  # for each table


@dataclasses.dataclass
class Write:
    table: str
    id: int
    writer: int
    records: bytes = b""  # as a Kafka batch
    acknowledged: float = math.inf
    resend: str = ""  # from its receipt


@dataclasses.dataclass
class Change:
    time: float
    key: str
    body: bytes | None  # None for a delete


def sender(c: Cluster, keeps_receipts: bool = False) -> Callable[[Write], int]:
    """Returns a function that sends a write, and gives 0 for an acknowledgment, or else the status or Kafka's code."""
    link = Connection(c)

    def send(w: Write) -> int:
        if w.table == "by_stream":
            return int(link.deliver(w.table, w.records))
        sequence = {"Turntable-Producer": f"depot-{w.writer}", "Turntable-Sequence": str(w.id // WRITERS + 1)}
        name = {"Idempotency-Key": f"key-{w.id}"} if w.table == "by_key" else sequence
        reply = c.append(w.table, [{"id": w.id}], headers=name | ({"Turntable-Generation": w.resend} if w.resend else {"Turntable-Resendable": "true"}))
        if reply.status == 200 and keeps_receipts:
            w.resend = reply.json()["resend"]
        return 0 if reply.status == 200 else reply.status or -1

    return send


def record_changes(c: Cluster) -> list[Change]:
    """Returns a list that gets all that happens to the bucket from now on."""
    stop(c)
    changes = [Change(0, key, get(c, key)) for key in keys(c, "")]

    def after(request: Any) -> None:
        path, _, query = request.path.removeprefix("/turntable").lstrip("/").partition("?")
        if request.command in ("PUT", "DELETE"):
            assert not query, request.path
            changes.append(Change(time.time(), path, request.body if request.command == "PUT" else None))
        elif request.command == "POST":
            changes.extend(Change(time.time(), part.partition("<")[0], None) for part in request.body.decode().split("<Key>")[1:])

    Proxy(c, after=after)
    start(c)
    return changes


def write_until_the_region_is_lost(c: Cluster) -> tuple[list[Write], float]:
    writes: list[Write] = []
    lost = threading.Event()

    def writer(table: str, n: int) -> None:
        send, producer = sender(c, keeps_receipts=True), Connection(c).new_id()
        for turn in itertools.takewhile(lambda _: not lost.wait(0.03), itertools.count()):
            w = Write(table, turn * WRITERS + n, n, batch([{"id": turn * WRITERS + n}], producer, 0, turn))
            writes.append(w)
            try:
                while send(w):
                    if lost.wait(0.1):
                        return
            except Exception:
                if lost.is_set():
                    return
                raise
            w.acknowledged = time.time()

    with concurrent.futures.ThreadPoolExecutor(len(TABLES) * WRITERS) as pool:
        writers = [pool.submit(writer, table, n) for table in TABLES for n in range(WRITERS)]
        time.sleep(SECONDS)
        lost.set()
        failed_at = time.time()
        c.kill(*c.nodes, "store")
    for done in writers:
        done.result()
    return writes, failed_at


def restore_on(c: Cluster, n: int, objects: dict[str, bytes], failed_at: float) -> Any:
    """Starts the node on a new catalog and a bucket with these objects, and returns the restore's report."""
    bucket, catalog = add_part(c, f"copy-{n}", "store", 9100 + 10 * n), add_part(c, f"spare-{n}", "catalog", 9101 + 10 * n)
    with concurrent.futures.ThreadPoolExecutor(8) as pool:
        list(pool.map(lambda key: put(c, key, objects[key], f"copy-{n}"), objects))
    when = datetime.datetime.fromtimestamp(failed_at, datetime.timezone.utc).isoformat(timespec="seconds")
    report = json.loads(must(restore_anyway(c, "--json", "--failed-at", when, catalog=catalog, store=bucket)).stdout)
    set_flag(c, "--store", bucket)
    set_flag(c, "--catalog", catalog)
    start(c, LONG)
    must(tool(c, "verify", catalog=catalog, store=bucket))
    return report


def nameless_through(report: Any) -> dict[str, int]:
    """Returns for each table the last version whose names, as the report warns, may be lost."""
    through = {}
    for t in report["tables"]:
        if warned := re.findall(r"version (\d+)(?:, and a repeat of a write up to there)? may land again", " ".join(t.get("losses") or [])):
            through[t["table"].removeprefix("default.")] = max(map(int, warned))
    return through


def send_again(c: Cluster, writes: list[Write], report: Any, doubles: list[str] | None) -> str:
    """Does as the report says, and demands each write once. With `doubles` it then sends those that the report warns of without receipts, and notes there if they land again."""
    advice = report["evidence"][0]
    expect(advice.get("resend_from") or advice.get("resend_unknown"), f"the restore gives no advice: {advice}")
    since = datetime.datetime.fromisoformat(advice.get("resend_from", "2000-01-01T00:00:00Z")).timestamp()
    for table in set(TABLES) - {t["table"].removeprefix("default.") for t in report["tables"]}:
        c.create(table)
        generation = c.call("GET", f"/v1/tables/{table}").ok().headers["Turntable-Generation"].partition("~")[0]
        writes = [dataclasses.replace(w, resend=re.sub("^[^~]+", generation, w.resend)) if w.table == table else w for w in writes]
    kept = {table: set(ids(c, table)) for table in TABLES}
    lacking = [w for w in writes if w.id not in kept[w.table]]
    # The advice has ten seconds for clocks that differ, and here they don't.
    early = [w for w in lacking if w.acknowledged < since + 9]
    expect(not early, f"{len(early)} lost writes were acknowledged before the time from which the restore says to send again")
    gaps = {} if "resend_from" in advice else nameless_through(report)
    nameless = {(table, n) for table, last in gaps.items() for n in kept[table] - {row["id"] for row in c.rows(table, f"?after={last}")}}
    # Only a receipt shows that a write is from such a gap. A Kafka batch has none, nor has a write that got no answer.
    unsent = {(w.table, w.id) for w in writes if not w.resend} & nameless

    def repeat(table: str, writer: int) -> list[Write]:
        send, refused = sender(c), []
        for w in writes:
            if (w.table, w.writer) == (table, writer) and w.acknowledged >= since and (table, w.id) not in unsent and (answer := send(w)):
                if answer == 422 and w.resend and int(w.resend.split("-")[-2]) <= gaps.get(table, 0):
                    # Its client looks for the rows. If they are gone, the write must still be able to land.
                    expect(w.id in kept[table] or not send(dataclasses.replace(w, resend="")), f"the lost write {w.id} of {table} can't land")
                    continue
                # A stream lands in order, so a batch can't land before one that has survived.
                overtaken = any(later > w.id and later % WRITERS == writer for later in kept[table])
                expect(answer == INVALID_RECORD and overtaken and w.id not in kept[table], f"the repeat of {w.id} in {table} gets {answer}")
                refused.append(w)
        return refused

    with concurrent.futures.ThreadPoolExecutor(len(TABLES) * WRITERS) as pool:
        refused = [w for some in pool.map(lambda args: repeat(*args), itertools.product(TABLES, range(WRITERS))) for w in some]
    for table in TABLES:
        got = collections.Counter(ids(c, table))
        want = collections.Counter(w.id for w in writes if w.table == table and w not in refused)
        expect(got == want, f"{table} lacks {sorted(want - got)[:20]}, and has too many of {sorted(got - want)[:20]}")
    if doubles is not None:
        send = sender(c)
        for w in writes:
            if (w.table, w.id) in nameless:
                send(dataclasses.replace(w, resend=""))
        doubles += [table for table in TABLES if len(now := ids(c, table)) > len(set(now))]
    return f"{len(lacking)} lost, {len(refused)} refused" + ("" if "resend_from" in advice else f", no time, {len(nameless)} may have lost their names, {len(unsent)} of them not sent")


def lose_a_region(*lags: Callable[[random.Random, str], float], doubles: list[str] | None = None) -> str:
    """Each of lags makes one copy, and gives the seconds that a change to an object takes to get there."""
    c = Cluster("--nodes 1", epoch_length="1s")
    for table in TABLES:
        c.create(table)
    changes = record_changes(c)
    writes, failed_at = write_until_the_region_is_lost(c)
    outcomes = []
    for n, lag in enumerate(lags):
        draws = random.Random(n)
        arrived = {change.key: change.body for change in changes if change.time + lag(draws, change.key) <= failed_at}
        report = restore_on(c, n, {key: body for key, body in arrived.items() if body is not None}, failed_at)
        outcomes.append(send_again(c, writes, report, doubles))
        must(tool(c, "verify", catalog=c.parts[f"spare-{n}"]["url"], store=c.parts[f"copy-{n}"]["url"]))
        c.kill(*c.nodes, f"copy-{n}", f"spare-{n}")
    return f"of {len(writes)} writes: {'; '.join(outcomes)}"
