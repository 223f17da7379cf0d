"""The clients of the keyed history. Each notes what it sent and what it got, with the times, and judges nothing.

A row names its write (w). A few keys are far busier than the rest, and many rows are late or tie."""
import http.client
import json
import time
import urllib.parse
from typing import Any

from _consumer_errors import described
from _mixed_clients import UNSURE, Client, in_background, now
from _mixed_foreign import PATIENCE_MS, brokers, load, new_librdkafka, prepare_engine

DATED, LATEST, EVENTS = TABLES = "dated", "latest", "events"  # with newest_by, without it, and from Debezium
COLUMNS = {"id": "long", "at": "long", "w": "string", "g": "long", "big": "string"}
REMOVED, GROUPS, EVENTS_TOPIC = "_turntable_deleted", 12, "shop.events"
Row = dict[str, Any]


def any_key(client: Client) -> int:
    return int(1500 ** client.random.random())


def partition_of(name: str, row: Row) -> int:
    return 0 if name == EVENTS else row["id"] % 4


def new_row(client: Client, w: str) -> Row:
    at = int(now() - client.run.until) + 1000 - client.random.choice([0, 0, 0, 1, 3, 20, 100])
    return {"id": any_key(client), "at": at, "w": w, "g": client.random.randrange(GROUPS), "big": f"{client.random.getrandbits(32):x}"}


def writer(client: Client) -> None:
    """Some writes are not repeated after a refusal, so that they would show if they landed."""
    for _ in client.rounds(0.04):
        name, w = client.random.choice([DATED, DATED, LATEST]), f"{client.name}-{next(client.numbers)}"
        rows = [new_row(client, w) for _ in range(200 if client.chance(0.005) else client.random.randint(1, 5))]
        rows = [{"id": row["id"], REMOVED: True} | ({"at": row["at"]} if name == DATED else {}) if client.chance(0.15) else row for row in rows]
        client.note("write", w=w, name=name, rows=rows)

        def attempt(node: str, timeout: float, name: str = name, w: str = w, rows: list[Row] = rows) -> Any:
            return client.ask("append", "POST", f"/v1/tables/{name}/rows", rows, node, {"w": w, "name": name}, timeout, headers={"Idempotency-Key": w})
        event = attempt(client.any_node(), 5) if client.chance(0.3) else client.insist(attempt, client.run.key_life)
        if event["status"] == 200 and client.chance(0.3):
            client.read(name, timeout=1, where=[f"id.eq.{rows[0]['id']}"])
        elif event["status"] in (*UNSURE, 503):
            time.sleep(0.2)


def deleter(client: Client) -> None:
    for _ in client.rounds(1.5):
        name, w = client.random.choice([DATED, LATEST]), f"{client.name}-{next(client.numbers)}"
        where = client.random.choice([f"g.eq.{client.random.randrange(GROUPS)}", f"id.eq.{any_key(client)}"])

        def attempt(node: str, timeout: float, name: str = name, w: str = w, where: str = where) -> Any:
            return client.ask("delete", "DELETE", f"/v1/tables/{name}/rows?where={where}", None, node, {"w": w, "name": name, "where": where}, timeout,
                              headers={"Idempotency-Key": w})
        client.insist(attempt, client.run.key_life)


def producer(client: Client) -> None:
    """Sends rows and tombstones to two tables, and Debezium's events to the third."""
    kafka = new_librdkafka(client, client.cluster.token)
    for _ in client.rounds(0.012):
        name, w, begin = client.random.choice(TABLES), f"{client.name}-{next(client.numbers)}", now()
        row, removes = new_row(client, w), client.chance(0.15)
        key = {"id": row["id"]}
        value: Row | None = None if removes else row
        if name == EVENTS:
            value = {"op": "d" if removes else "u", "source": {"ts_ms": int(begin * 1000)}, "before": key if removes else None, "after": value}
        client.note("write", w=w, name=name, rows=[{**key, REMOVED: True} if removes else row], kafka=True)

        def told(error: object, message: Any, name: str = name, w: str = w, begin: float = begin) -> None:
            client.note("produced", w=w, name=name, begin=begin, end=now(), error=error and str(error), offset=message.offset(), partition=message.partition())
        kafka.produce(EVENTS_TOPIC if name == EVENTS else name, value and json.dumps(value), json.dumps(key), partition=partition_of(name, row), on_delivery=told)
        kafka.poll(0)
    kafka.flush(60)


def read_something(client: Client, node: str) -> None:
    name, pick = client.random.choice(TABLES), client.random
    if name not in client.known or client.chance(0.25):
        client.describe(name, node=node, timeout=20)
        return
    version = max(0, client.known[name]["answer"]["version"] - pick.choice([0, 3, 30, 300]))
    query: Row = pick.choice([{}, {"where": [f"g.eq.{pick.randrange(GROUPS)}"]}, {"where": [f"id.in.{json.dumps([any_key(client) for _ in range(8)])}"]},
                              {"where": [f"id.eq.{any_key(client)}", f"g.lt.{GROUPS // 2}"]}, {"after": max(0, version - pick.randrange(40))}, {"columns": "w,g"}])
    client.read(name, node, 20, **query, **({"version": version} if client.chance(0.4) else {}))


def reader(client: Client, node: str) -> None:
    """Keeps asking one node, answered or not."""
    for _ in client.rounds(0.2):
        in_background(read_something, client, node)


def follower(client: Client, name: str) -> None:
    """Begins with the table's rows, and goes on from its last mark on another node."""
    mark, generation = None, ""
    for _ in client.rounds(0.2):
        begin, status, lines = now(), 0, []
        link = http.client.HTTPConnection(urllib.parse.urlsplit(client.cluster.url(node := client.any_node())).netloc, timeout=4)
        try:
            link.request("GET", f"/v1/tables/{name}/rows?follow=true&marks=true" + (f"&after={mark}" if mark else ""),
                         headers={"Authorization": f"Bearer {client.cluster.token}"} | ({"Turntable-Generation": generation} if mark else {}))
            reply = link.getresponse()
            status, generation = reply.status, reply.headers.get("Turntable-Generation", generation)
            while status == 200 and now() < begin + 5 and (line := reply.readline()).endswith(b"\n"):
                lines += [json.loads(line)] if line.strip() else []
        except (OSError, http.client.HTTPException):
            pass
        link.close()
        client.note("follow", name=name, after=mark, node=node, begin=begin, end=now(), status=status, lines=lines)
        mark = None if status in (409, 410) or client.chance(0.2) else max([mark or 0] + [line.get("_turntable_mark", 0) for line in lines]) or None


def engine(client: Client) -> None:
    prepare_engine()
    for _ in client.rounds(0.3):
        name, begin, old = client.random.choice(TABLES), now(), client.chance(0.2)
        try:
            node, table = load(client, name, client.random.choice(["/iceberg", "/iceberg", "/iceberg/rw"]))
            if snapshot := client.random.choice(table.snapshots() or [None]) if old else table.current_snapshot():
                rows = table.scan(snapshot_id=snapshot.snapshot_id).to_arrow().to_pylist()
                client.note("load", name=name, node=node, old=old, begin=begin, end=now(), version=snapshot.sequence_number, rows=rows)
        except Exception as error:  # noqa: BLE001 - an engine may fail in any way while a part is down
            client.note("engine-error", name=name, begin=begin, end=now(), error=repr(error)[:300])


def static_engine(client: Client) -> None:
    """Reads published snapshots from the store alone: the newest, or one that it has seen before."""
    from pyiceberg.table import StaticTable
    prepare_engine()
    store, seen = client.cluster.info["store"], list(client.run.published.items())
    properties = {"s3.endpoint": store["endpoint"], "s3.access-key-id": store["engine_access_key"], "s3.secret-access-key": store["engine_secret_key"],
                  "client.region": "us-east-1", "s3.connect-timeout": "3", "s3.request-timeout": "5"}
    for _ in client.rounds(0.3) if seen else ():
        begin, old = now(), client.chance(0.4)
        name, location = client.random.choice(seen if old else seen[:len(TABLES)])
        about = {"name": name, "location": location, "newest": location == client.run.published[name], "begin": begin}
        try:
            table = StaticTable.from_metadata(location, properties)
            client.note("published", **about, version=table.metadata.last_sequence_number, rows=table.scan().to_arrow().to_pylist(), end=now())
            seen.append((name, table.metadata_location))
        except Exception as error:  # noqa: BLE001 - likewise
            client.note("published", **about, error=repr(error)[:300], end=now())


def new_consumer(client: Client, group: str) -> Any:
    from confluent_kafka import Consumer
    return Consumer({"bootstrap.servers": ",".join(brokers(client)), "security.protocol": "SASL_PLAINTEXT", "sasl.mechanism": "PLAIN", "sasl.username": "any",
                     "sasl.password": client.cluster.token, "group.id": group, "client.id": "by-offset", "auto.offset.reset": "earliest", "auto.commit.interval.ms": 500,
                     "session.timeout.ms": 6000, "heartbeat.interval.ms": 1000, "socket.timeout.ms": PATIENCE_MS,
                     "socket.connection.setup.timeout.ms": PATIENCE_MS, "topic.metadata.refresh.interval.ms": 3000, "log_level": 0})


def consumer(client: Client, life: float) -> None:
    """One of several members of a group. It leaves and joins again after each `life`, and stops once it has had nothing for 15 s without faults."""
    while now() < client.run.until:
        member, until, heard = new_consumer(client, "changes"), now() + life, now()
        member.subscribe(list(TABLES), on_assign=lambda _, partitions: client.note("assigned", partitions=len(partitions), end=now()))
        while now() < min(until, max(client.run.until, client.run.healed.value, heard) + 15):
            messages = member.consume(5000, 0.2)
            for error in [described(one) for one in messages if one.error()]:
                client.note("consumer-error", end=now(), **error)
            if got := [[one.topic(), one.partition(), one.offset(), one.key() and json.loads(one.key()), one.value() and json.loads(one.value())]
                       for one in messages if not one.error()]:
                heard = client.note("consumed", end=now(), records=got)["end"]
        member.close()


def committer(client: Client) -> None:
    """Commits rising offsets for a group of its own, and reads them back through another consumer."""
    from confluent_kafka import KafkaException, TopicPartition
    one, other = new_consumer(client, client.name), new_consumer(client, client.name)
    for offset, _ in enumerate(client.rounds(0.05), 1):
        try:
            if not one.commit(offsets=[TopicPartition(DATED, 0, offset)], asynchronous=False)[0].error:
                client.note("committed", offset=offset, end=now())
            time.sleep(client.random.choice([0, 0, 0, 1]))
            begin, found = now(), other.committed([TopicPartition(DATED, 0)], 30)[0]
            if not found.error:
                client.note("position", offset=found.offset, sent=offset, begin=begin, end=now())
        except KafkaException as error:
            client.note("group-error", offset=offset, error=str(error), end=now())
