# needs: readers kafka
# seconds: 600
# takes: 120
"""Two names and a topic pass among tables, by swaps, rotations, drops and moves, while Kafka producers, consumers and HTTP writers go on and the cluster is harmed.
Every acknowledged record must be in one table once, in order, at the offset that its producer was told, and no offset may ever have two records.
SEED, LOAD_SECONDS, EPOCH, FAULTS and RECORD are as in _record_run.py. Offsets that librdkafka has counted up from -1 are a known issue, and are only counted."""
# ruff: noqa: B023 - a function made in a loop is used in that round
import collections
import contextlib
import json
import multiprocessing
import os
import pathlib
import random
import tempfile
import time
import types

import _record_clients as clients
import harness
from _consumer_errors import described, is_excused
from _late_puts import Relay
from _mixed_clients import Client, now
from _mixed_disks import small_disk
from _mixed_faults import Faults
from _mixed_replays import ReplayFaults
from _record_faults import Restarts, work
from harness import Cluster, expect, wait_until

NAMES = "north", "south"
TOPICS = *NAMES, "depot.scans.v1"


def create(client, name):
    columns = [{"name": "id", "type": "string", "required": True}, {"name": "n", "type": "long"}]
    return client.cluster.call("PUT", f"/v1/tables/{name}", {"columns": columns} | ({"key": ["id"]} if client.chance(0.3) else {}), node=client.any_node(), timeout=3)


def mover(client):
    def call(method, path, body=None):
        seen = client.cluster.call("GET", "/".join(path.split("/")[:4]), node=client.any_node(), timeout=2)
        headers = {"Turntable-Generation": seen.headers["Turntable-Generation"]} if "Turntable-Generation" in seen.headers and "undrop" not in path else {}
        return client.ask("move", method, path, body, about={"path": path, "body": body}, headers=headers)["status"]
    for _ in client.rounds(2):
        (one, other), step, aside = client.random.sample(NAMES, 2), client.random.choice(["swap", "swap", "rotate", "drop", "undrop", "topic", "topic", "shadow"]), f"aside_{next(client.numbers)}"
        if step == "swap":
            call("PATCH", f"/v1/tables/{one}", {"name": aside}), call("PATCH", f"/v1/tables/{other}", {"name": one}), call("PATCH", f"/v1/tables/{aside}", {"name": other})
        elif step == "rotate":
            call("PATCH", f"/v1/tables/{one}", {"name": aside})
        elif step == "drop":
            call("DELETE", f"/v1/tables/{one}"), create(client, one), call("POST", f"/v1/tables/{one}/undrop", {"name": aside})
        elif step == "undrop":
            call("DELETE", f"/v1/tables/{one}"), time.sleep(0.3), call("POST", f"/v1/tables/{one}/undrop", {})
        elif step == "topic":
            call("PUT", f"/v1/topics/{TOPICS[2]}", {"table": one})
        else:
            call("PUT", f"/v1/topics/{one}", {"table": other}), time.sleep(1), call("DELETE", f"/v1/topics/{one}")
        for name in NAMES:
            wait_until(lambda: create(client, name).status in (200, 201, 409), 40)


def records(client):
    for n, _ in enumerate(client.rounds(0.015)):
        about = {"id": f"{client.name}-{n}", "n": n, "topic": client.random.choice(TOPICS), "partition": client.random.randrange(3)}
        client.note("record", **about, begin=now())
        yield about, json.dumps({"id": about["id"], "n": n}).encode(), lambda error, offset, about=about: client.note("told", **about, error=error and str(error), offset=offset, end=now())


def librdkafka(client):
    from confluent_kafka import Producer
    producer = Producer(clients.kafka_settings(client) | {"enable.idempotence": True, "message.timeout.ms": 0, "request.timeout.ms": 4000})
    for about, value, told in records(client):
        producer.produce(about["topic"], value, partition=about["partition"], on_delivery=lambda error, message, told=told: told(error, message.offset()))
        producer.poll(0)
    producer.flush(40)


def kafka_python(client):
    from kafka import KafkaProducer
    producer = KafkaProducer(**clients.python_settings(client), request_timeout_ms=5000, delivery_timeout_ms=600_000, max_block_ms=120_000)
    for about, value, told in records(client):
        producer.send(about["topic"], value, partition=about["partition"]).add_callback(lambda answer, told=told: told(None, answer.offset)).add_errback(lambda error, told=told: told(error, None))
    with contextlib.suppress(Exception):
        producer.flush(40)


def depot(client):
    """The Python client, with keys of its own making, and with numbers."""
    import turntable
    database = turntable.Client([client.cluster.url(node) for node in client.cluster.nodes], client.cluster.token, try_timeout=1, retry_for=10)
    for n, _ in enumerate(client.rounds(0.03), 1):
        row, outcome = {"id": f"{client.name}-{n}", "n": n}, "landed"
        try:
            database.append(client.random.choice(NAMES), [row], **({"producer": client.name, "sequence": n} if n % 2 else {}))
        except turntable.TurntableError as error:
            outcome = "unknown" if isinstance(error, turntable.OutcomeUnknown) else "refused"
        client.note("call", id=row["id"], outcome=outcome)


def consumer(client):
    from confluent_kafka import Consumer
    member = Consumer(clients.kafka_settings(client) | {"group.id": client.name, "auto.offset.reset": "error", "session.timeout.ms": 30000, "fetch.wait.max.ms": 100})
    from confluent_kafka import TopicPartition
    member.assign([TopicPartition(topic, partition, 0) for topic in TOPICS for partition in range(16)])
    while not client.run.done.is_set():
        messages = member.consume(5000, 0.2)
        if got := [[one.topic(), one.partition(), one.offset(), json.loads(one.value())["id"]] for one in messages if not one.error()]:
            client.note("consumed", records=got, end=now())
        for one in [one for one in messages if one.error()]:
            client.note("consumer-error", partition=one.partition(), end=now(), **described(one))


def case():
    seed, seconds, epoch, faults = (kind(os.environ.get(name, usual)) for name, kind, usual in (("SEED", int, 1), ("LOAD_SECONDS", int, 90), ("EPOCH", float, 30), ("FAULTS", str, "mixed")))
    flags = "--nodes 3 --catalog-members 3" + random.Random(seed).choice(["", " --store-latency 10ms --catalog-latency 2ms"])
    cluster, context = Cluster(flags, small_disk(), epoch_length=f"{epoch}s"), multiprocessing.get_context("fork")
    run = types.SimpleNamespace(cluster=cluster, seed=seed, folder=pathlib.Path(tempfile.mkdtemp()), done=context.Event(), until=now() + seconds)
    run.relay, operator, origin = Relay(cluster) if faults == "replays" else None, Client(run, "operator"), now()
    for name in *NAMES, "plain":
        create(operator, name).ok()
    cluster.call("PUT", f"/v1/topics/{TOPICS[2]}", {"table": NAMES[0]}).ok()
    crews = [[("mover", mover), ("depot0", depot), ("depot1", depot)], [("librdkafka0", librdkafka), ("librdkafka1", librdkafka)], [("kafkapython", kafka_python)], [("consumer0", consumer), ("consumer1", consumer)]]
    processes = [context.Process(target=work, args=(run, crew, collections.defaultdict(int))) for crew in crews]
    for process in processes:
        process.start()
    injector = {"restarts": Restarts, "replays": ReplayFaults}.get(faults, Faults)(Client(run, "faults"))
    injector.play(run.until - 3) if faults != "none" else time.sleep(seconds)
    injector.check_parts()
    wait_until(lambda: not any(process.is_alive() for process in processes[:-1]), 60)
    time.sleep(10)
    run.done.set()
    processes[-1].join(3)
    for n, table in enumerate(cluster.call("GET", "/v1/tables?dropped=true").ok().json()["tables"]):
        cluster.call("POST", f"/v1/tables/{table['name']}/undrop", {"name": f"found_{n}"}, headers={"Turntable-Generation": table["generation"]}).ok()
    tables = {table["name"]: [row["id"] for row in cluster.rows(table["name"], "?after=0")] for table in cluster.call("GET", "/v1/tables").ok().json()["tables"] if "." not in table["name"]}
    leads = {name: name for name in NAMES} | {topic["name"]: topic["table"] for topic in cluster.call("GET", "/v1/topics").ok().json()["topics"]}
    lines, events = [line for file in sorted(run.folder.iterdir()) for line in file.read_text().splitlines()], collections.defaultdict(list)
    for event in map(json.loads, lines):
        events[event["op"]].append(event)
    if kept := os.environ.get("RECORD"):
        pathlib.Path(kept).write_text("\n".join([*lines, json.dumps({"op": "tables", "tables": tables, "leads": leads})]) + "\n")

    broken, counts, copies, at, places = collections.defaultdict(list), collections.Counter(), collections.Counter(one for ids in tables.values() for one in ids), {}, collections.defaultdict(set)

    def check(kind, holds, detail):
        counts[kind] += 1
        broken[kind].append(detail) if not holds else None
    for event in events["consumed"]:
        for topic, partition, offset, one in event["records"]:
            check("C7 offset-has-two-records", at.setdefault((topic, partition, offset), one) == one, (topic, partition, offset, one, at[topic, partition, offset], event["end"] - origin))
            places[topic, one].add(offset)
    for one, count in copies.items():
        check("K12 landed-twice", count == 1, one)
    for event in events["call"]:
        check("G1 outcome-untrue", event["outcome"] == "unknown" or copies[event["id"]] == (event["outcome"] == "landed"), event)
    for event in events["told"]:
        offset, seen = event["offset"], places[event["topic"], event["id"]]
        check("K12 record-failed-or-lost", not event["error"] and copies[event["id"]], event)
        if offset is None or offset < 0 or event["client"].startswith("librdkafka") and offset < 300 and event["end"] > origin + 3 and offset not in seen:
            counts["told -1, or counted up from it (known)"] += 1
        else:
            check("K3 told-another-records-offset", at.get((event["topic"], event["partition"], offset), event["id"]) == event["id"], (event, at.get((event["topic"], event["partition"], offset))))
            check("K3 told-an-offset-that-it-never-had", not seen or offset in seen or offset < min(seen), (event, seen, event["end"] - origin))
    check("K16 records-unanswered", len(events["told"]) == len(events["record"]), len(events["record"]) - len(events["told"]))
    streams = {event["id"]: ((event["client"], event["topic"], event["partition"]), event["n"]) for event in events["record"]}
    for name, ids in tables.items():
        last = {}
        for stream, n in [streams[one] for one in ids if one in streams]:
            check("K2 out-of-order", n > last.get(stream, -1), (name, stream, n))
            last[stream] = n
    for client in "consumer0", "consumer1":
        had = {(topic, one) for event in events["consumed"] if event["client"] == client for topic, _, _, one in event["records"]}
        for topic in TOPICS:
            missed = [one for one in tables[leads[topic]] if (topic, one) not in had]
            check("C8 consumer-missed-rows-of-the-last-table", not missed, (client, topic, len(missed), len(tables[leads[topic]]), missed[:3]))
    for event in events["consumer-error"]:
        check("C9 consumer-got-an-error", is_excused(event, events["fault"], TOPICS), event)
    for event in events["verdict"]:
        check(f"O19 {event['kind']}", event["holds"], event["detail"])
    print(f"seed {seed}: {flags}, epochs of {epoch} s, faults={faults}, {len(tables)} tables")
    print("faults:", ", ".join(f"{fault['begin'] - origin:.0f}-{fault['end'] - origin:.0f} {fault['kind']}" for fault in events["fault"]))
    print("requests:", json.dumps({op: len(some) for op, some in events.items()}), "\nchecks:", json.dumps(counts))
    print("consumers' errors:", collections.Counter(event["text"][:120] for event in events["consumer-error"]).most_common(3))
    print(*[f"BROKEN {kind} ({len(found)}): {str(detail)[:700]}" for kind, found in broken.items() for detail in found[:3]], sep="\n")
    expect(not broken and not events["exit"], f"seed {seed} broke {sorted(broken)} {events['exit']}")
    assert not events["client-failed"], events["client-failed"][0]["error"]


harness.main(case)
