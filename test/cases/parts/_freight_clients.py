"""The clients of the freight history. Each notes what it sent and what it got, with the times, and judges nothing.

A row is noted as [id, depot, parcel], and a keyed table's removal has a null id. Every write has a name, by which the table's history shows where it landed."""
import contextlib
import http.client
import itertools
import json
import struct
import time
import urllib.parse
from typing import Any

import confluent_kafka as kafka
from _freight_model import DEPOTS, KEYED, LARGE, PARCELS, QUIET, TOPICS
from _kafka_clients import consumer, producer, settings
from _kafka_wire import Wire
from _mixed_clients import Client, in_background, now, parsed
from confluent_kafka.admin import AdminClient, NewPartitions, NewTopic
from harness import GENERATION

BUSY_PARCELS = 600
WATCHED = "turntable_lookup_index_bytes", "turntable_unfolded_swaps", 'turntable_forwarded_lookups_total{result="answered"}'
BRISK = {"log_level": 0, "socket_timeout_ms": 5000, "socket_connection_setup_timeout_ms": 2000, "reconnect_backoff_max_ms": 1000}


def parcel(c: Client, busy: float) -> int:
    return c.random.randrange(BUSY_PARCELS if c.chance(busy) else PARCELS)


def token_of(c: Client, depot: str | None) -> str | None:
    """Waits until such a token can be made, which needs format 7."""
    if depot:
        c.run.upgraded.wait()
    return depot and c.run.tokens[depot]


def attempt(c: Client, write: dict[str, Any], node: str | None = None, timeout: float = 12) -> Any:
    """Sends an append or a delete once."""
    table, (series, _, number), begin = write["table"], write["name"].partition("/"), now()
    options = {"headers": {"Turntable-Producer": series, "Turntable-Sequence": number} if number else {"Idempotency-Key": series},
               "node": node or c.any_node(), "timeout": timeout, "token": token_of(c, write["as"])}
    if "rows" in write:
        rows = [{"id": n, "depot": depot, "parcel": f"P{p}"} | ({"_turntable_deleted": True} if n is None else {}) for n, depot, p in write["rows"]]
        reply = c.cluster.append(table, rows, **options)
    else:
        where = f"parcel.eq.P{write['parcel']}" if "parcel" in write else f"id.ge.{write['ids'][0]}&where=id.lt.{write['ids'][1]}"
        reply = c.cluster.call("DELETE", f"/v1/tables/{table}/rows?where={where}", **options)
    return c.note("attempt", table=table, name=write["name"], begin=begin, end=now(), status=reply.status, answer=parsed(reply.text))


def send(c: Client, **write: Any) -> tuple[dict[str, Any], bool]:
    """Tries until there is a verdict, for as long as a key is sure to be remembered."""
    write = c.note("send", begin=now(), **write)
    return write, c.insist(lambda node, timeout: attempt(c, write, node, min(timeout, 5)), c.run.key_life - 5)["status"] == 200


def writer(c: Client, depot: str | None) -> None:
    """With a depot's token, some of its writes have another depot's row too."""
    token_of(c, depot)
    ids, numbers, done = itertools.count(c.run.first_ids[c.name]), {}, []
    for _ in c.rounds(0.03):
        table = c.random.choice([LARGE, LARGE, KEYED, QUIET[0], c.random.choice(QUIET)])
        rows = [[None if table == KEYED and c.chance(0.15) else next(ids), depot or c.random.choice(DEPOTS), parcel(c, 1 if table == KEYED else 0.7)] for _ in range(c.random.randint(1, 6))]
        if depot and c.chance(0.03):
            c.random.choice(rows)[1] = DEPOTS[DEPOTS.index(depot) - 1]
        name = f"{c.name}/{next(numbers.setdefault(table, itertools.count(1)))}" if c.chance(0.5) else f"{c.name}-{next(c.numbers)}"
        write, acknowledged = send(c, table=table, name=name, rows=rows, **{"as": depot})
        done += [write] * acknowledged
        if done and c.chance(0.15) and ("/" in (old := c.random.choice(done))["name"] or now() < old["begin"] + c.run.key_life):
            attempt(c, old, timeout=3)
    time.sleep(5)  # An attempt that races another must be noted too.


def deleter(c: Client) -> None:
    """Besides single parcels, it takes ranges of the loaded rows that are large enough to have the index made again."""
    for _ in c.rounds(0.4):
        start = c.random.randrange(c.run.loaded)
        what = {"ids": [start, min(start + c.run.loaded // 30, c.run.loaded)]} if c.chance(0.05) else {"parcel": parcel(c, 1)}
        send(c, table=KEYED if "parcel" in what and c.chance(0.3) else LARGE, name=f"{c.name}-{next(c.numbers)}", **what, **{"as": None})


def compact(lines: list[dict[str, Any]]) -> list[list[Any]]:
    return [[row["id"], row["depot"], int(row["parcel"][1:])] for row in lines]


def read(c: Client, table: str, ask: dict[str, Any], depot: str | None = None, timeout: float = 3) -> int:
    """Returns the version that it has read, or 0."""
    query = [f"{word}={ask[word]}" for word in ("after", "version") if word in ask] + ["newest=parcel&by=id"] * ("newest" in ask)
    query += [f"where=id.ge.{ask['least']}"] if "least" in ask else [f"where=id.eq.{ask['id']}"] if "id" in ask else []
    query += ["where=parcel.in." + json.dumps([f"P{p}" for p in ask["parcels"]], separators=(",", ":"))] if "parcels" in ask else []
    node, begin = c.any_node(), now()
    reply = c.cluster.call("GET", f"/v1/tables/{table}/rows?" + "&".join(query), node=node, token=token_of(c, depot), timeout=timeout)
    about = {"table": table, "ask": ask, "as": depot, "node": node, "begin": begin, "end": now()}
    if reply.status != 200:
        return c.note("unread", **about, status=reply.status, why=reply.text[:300], version=0)["version"]
    c.known[table] = reply.headers[GENERATION]
    return c.note("read", **about, version=int(reply.headers["Turntable-Version"]), rows=compact(reply.lines()))["version"]


def reader(c: Client, depot: str | None) -> None:
    token_of(c, depot)
    seen: dict[str, int] = {}
    for _ in c.rounds(0.02):
        table = c.random.choice([LARGE] * 7 + [KEYED, KEYED, c.random.choice(QUIET)])
        ask: dict[str, Any] = {"parcels": sorted({parcel(c, 0.7) for _ in range(c.random.choice([1, 1, 1, 5]))})}
        if table in QUIET or table == LARGE and table in seen and c.chance(0.05):
            ask = {"after": max(seen[table] - c.random.randrange(60), 1)} if table in seen else {}
        elif table in seen and c.chance(0.03):
            ask["version"] = max(seen[table] - c.random.choice([1, 50, 2000]), 1)
        elif table == LARGE and c.chance(0.15):
            ask = {"id": c.random.randrange(c.run.loaded)}
        elif table == LARGE and c.run.upgraded.is_set() and c.chance(0.2):
            ask["newest"] = True
        if table == LARGE and ask.get("after", c.run.loaded_by) < c.run.loaded_by:
            continue
        if version := read(c, table, ask, depot, c.random.choice([2, 2, 20])):
            seen[table] = max(seen.get(table, 0), version)


def follower(c: Client, table: str, depot: str | None) -> None:
    """Follows through one node after another, each time from the last version that it has had whole, or from the newest if it is too far behind.

    It sends the generation, without which the first rows would be a plain read's."""
    token, after = token_of(c, depot) or c.cluster.token, None
    while now() < c.run.until + 5:
        link = http.client.HTTPConnection(urllib.parse.urlsplit(c.cluster.url(c.any_node())).netloc, timeout=3)
        rows, versions, leave = [], [], now() + c.random.uniform(2, 10)
        with contextlib.suppress(OSError, http.client.HTTPException), contextlib.closing(link):
            after = read(c, table, {"parcels": [0]}, depot) if not after else after
            if after:
                link.request("GET", f"/v1/tables/{table}/rows?follow=true&after={after}&columns=id,depot,parcel,_turntable_version",
                             headers={"Authorization": f"Bearer {token}", GENERATION: c.known[table]})
                if (reply := link.getresponse()).status in (409, 410):
                    after = None
                while reply.status == 200 and now() < leave and (line := reply.readline()).endswith(b"\n"):
                    rows += compact([row := json.loads(line)])
                    versions.append(row["_turntable_version"])
        if rows:
            c.note("followed", table=table, after=after, rows=rows, versions=versions, **{"as": depot})
            after = max(after, versions[-1] - 1)
        time.sleep(0.2)


def dismisser(c: Client) -> None:
    """Makes a depot's token, revokes it, and tries it on every node once the promised 5 s have passed."""
    c.run.upgraded.wait()
    for _ in c.rounds(1):
        name = f"{c.name}-{next(c.numbers)}"
        made = c.cluster.call("POST", "/v1/tokens", {"name": name, "right": "write", "where": {"column": "depot", "value": DEPOTS[0]}}, node=c.any_node(), timeout=3)
        if made.status // 100 == 2 and c.cluster.call("DELETE", f"/v1/tokens/{name}", node=c.any_node(), timeout=3).status // 100 == 2:
            time.sleep(5)
            for node in c.cluster.nodes:
                c.note("revoked", name=name, node=node, status=c.cluster.call("GET", f"/v1/tables/{QUIET[1]}/rows", node=node, token=made.json()["token"], timeout=1).status)


def watcher(c: Client) -> None:
    """Notes which mechanisms are at work, so that a run which has missed one can't pass for a test of it."""
    for _ in c.rounds(0.5):
        lines = c.cluster.call("GET", "/metrics", node=c.any_node(), timeout=1).text.splitlines()
        c.note("metrics", positive=[name for name, _, value in (line.rpartition(" ") for line in lines) if name in WATCHED and float(value)])


def create_topics(cluster: Any) -> None:
    admin = AdminClient(settings(cluster, **BRISK))
    for created in admin.create_topics([NewTopic(name, 3, 1, config={"cleanup.policy": policy}) for name, policy in TOPICS.items()]).values():
        created.result()


def topic_producer(c: Client) -> None:
    """A record's key is one of a hundred, and its value is its id after a byte that is no text."""
    c.run.upgraded.wait()
    ids = itertools.count(c.run.first_ids[c.name])
    client = producer(c.cluster, **BRISK, message_timeout_ms=0, request_timeout_ms=4000, topic_metadata_refresh_interval_ms=2000)
    for _ in c.rounds(0.02):
        about = {"topic": c.random.choice(list(TOPICS)), "id": next(ids), "key": c.random.randrange(100), "begin": now()}
        c.note("record", **about)
        client.produce(about["topic"], b"\xff%d" % about["id"], key=b"%d" % about["key"],
                       on_delivery=lambda error, m, about=about: c.note("produced", **about, end=now(), error=error and str(error), partition=m.partition(), offset=m.offset()))
        client.poll(0)
    c.note("flushed", left=client.flush(30))


def as_noted(offset: int, key: bytes | None, value: bytes | None) -> list[Any]:
    whole = key and value and value[:1] == b"\xff" and value[1:].isdigit() and key.isdigit()
    return [offset, int(key), int(value[1:])] if whole else [offset, repr(key), repr(value)]


def member(c: Client, life: float) -> None:
    """Commits by the library's default, and leaves and joins again after about `life` seconds. The judge is told when it has got new partitions."""
    c.run.upgraded.wait()
    while True:
        client = consumer(c.cluster, "billing", **BRISK, enable_auto_commit=True, auto_commit_interval_ms=500, auto_offset_reset="earliest",
                          session_timeout_ms=6000, heartbeat_interval_ms=1000, topic_metadata_refresh_interval_ms=2000)
        client.subscribe(list(TOPICS), on_assign=lambda *_: c.note("assigned", end=now()))
        leave = now() + c.random.uniform(0.5, 1.5) * life
        while now() < leave or now() > c.run.until - 10:
            if (m := client.poll(0.1)) and not m.error():
                c.note("consumed", topic=m.topic(), partition=m.partition(), record=as_noted(m.offset(), m.key(), m.value()), end=now())
        client.close()


def fetch(c: Client, wire: Wire, topic: str, partition: int, offset: int, **about: Any) -> Any:
    begin = now()
    code, high, records, following = wire.fetch(topic, {partition: offset}, 50, 1 << 16)[partition]
    return c.note("fetched", topic=topic, partition=partition, offset=offset, begin=begin, end=now(), code=code, high=high, next=following,
                  records=[as_noted(at, key, value) for at, _, key, value, _ in records], **about)


def seeker(c: Client) -> None:
    """Fetches from any node, near a partition's end or anywhere in it."""
    c.run.upgraded.wait()
    for _ in c.rounds(0.1):
        with contextlib.suppress(OSError, AssertionError, struct.error):
            wire, topic, partition = Wire(c.cluster, c.random.randrange(len(c.cluster.nodes))), c.random.choice(list(TOPICS)), c.random.randrange(3)
            with contextlib.closing(wire.link):
                wire.link.settimeout(3)
                code, _, end = wire.offsets(topic, -1, [partition])[partition]
                if not code:
                    fetch(c, wire, topic, partition, c.random.choice([max(end - c.random.randrange(100), 0), c.random.randint(0, end)]))


def topic_admin(c: Client) -> None:
    """Purges the old records of the topic that is not compacted, and gives it more partitions."""
    c.run.upgraded.wait()
    admin, ends = AdminClient(settings(c.cluster, **BRISK)), []
    watch = consumer(c.cluster, "watch", **BRISK)
    for n, _ in enumerate(c.rounds(2)):
        with contextlib.suppress(kafka.KafkaException, TypeError):  # The second is for watermarks that have timed out.
            if n % 8 == 4:
                admin.create_partitions([NewPartitions("events", c.run.partitions + n // 8 + 1)], request_timeout=3)["events"].result()
            partition = c.random.randrange(3)
            ends.append((partition, watch.get_watermark_offsets(kafka.TopicPartition("events", partition), 3)[1]))
            if len(ends) > 4:
                partition, offset = ends.pop(0)
                c.note("purge", partition=partition, offset=offset, begin=now())
                (future,) = admin.delete_records([kafka.TopicPartition("events", partition, offset)], request_timeout=3).values()
                future.result()
                c.note("purged", partition=partition, offset=offset, end=now())


def resend(c: Client, writes: list[dict[str, Any]]) -> None:
    """Step 6 of docs/second-region.md: each writer sends its writes again, in order."""
    def repeat(own: list[dict[str, Any]]) -> None:
        for write in own:
            c.note("resent", table=write["table"], name=write["name"])
            c.insist(lambda node, timeout, write=write: attempt(c, write, node, timeout), 10)
    for thread in [in_background(repeat, [w for w in writes if w["client"] == name]) for name in {w["client"] for w in writes}]:
        thread.join()
