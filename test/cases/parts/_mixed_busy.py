"""Clients of the mixed history that keep a few tables busy with repeats and deletes, and those for Go's buffered writer and for Kafka's columns."""
import base64
import json
import os
import subprocess
import time
from typing import Any

import _mixed_clients as http
import _mixed_foreign as foreign
from _mixed_clients import (
    DELETING,
    EXPIRING,
    PLAIN,
    UNSURE,
    Client,
    in_background,
    now,
    stamp,
)
from _mixed_consumers import consumer

BUSY = PLAIN, DELETING, DELETING, EXPIRING
KAFKA_COLUMNS = "_turntable_key,_turntable_headers,_turntable_timestamp,_turntable_partition"
PROGRAM = os.path.join(os.environ.get("TMPDIR", ""), "buffered")


def repeater(client: Client) -> None:
    """Sends a write to several nodes at almost the same moment, and again soon after its answer or much later."""
    numbered: list[Any] = []
    for number, _ in enumerate(client.rounds(0.03), 1):
        name, began = client.random.choice(BUSY), now()
        if number % 2:
            key, attempt = client.keyed(name)
        else:
            key, attempt = None, client.new_write(name, f"{client.name}/{number}", {"Turntable-Producer": client.name, "Turntable-Sequence": str(number)})
            numbered.append(attempt)
        for _ in range(client.random.choice([0, 0, 1, 2])):
            in_background(attempt, client.any_node(), 5)
            time.sleep(client.random.choice([0, 0.005, 0.03]))
        while (event := attempt(client.any_node(), 3))["status"] in UNSURE and now() < began + client.run.key_life / 2:
            time.sleep(0.3)
        if event["status"] != 200:
            time.sleep(0.3)
        elif client.chance(0.3) and now() < began + client.run.key_life / 2:
            rival = key and client.chance(0.2)
            in_background(client.new_write(name, None, {"Idempotency-Key": key}, rival=event["w"]) if rival else attempt, client.any_node(), 3)
        elif client.chance(0.2) and numbered:
            in_background(client.random.choice(numbered), client.any_node(), 3)


def go_writer(client: Client) -> None:
    """A call is noted as one attempt, or as two if it has retried. A write has the writer's own name or a number, and some with numbers are given twice."""
    writer = subprocess.Popen([PROGRAM, client.cluster.token, *map(client.cluster.url, client.cluster.nodes)], stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True, bufsize=1)
    calls: list[tuple[str, float]] = []

    def listen() -> None:
        for number, status, answer, retried in map(json.loads, writer.stdout):
            for outcome in [{"status": 504, "answer": {}}] * retried + [{"status": status, "answer": answer}]:
                client.note("append", w=calls[number][0], node=None, begin=calls[number][1], end=now(), **outcome)
    listener = in_background(listen)
    for number, _ in enumerate(client.rounds(0.015), 1):
        name, named = client.random.choice(BUSY), client.chance(0.5)
        w, rows = client.new_rows(name, client.random.randint(1, 4), anchored=not named)
        client.note("write", w=w, name=name, door="http" if named else "python", key=f"{client.name}/{number}" if named else None, rows=rows, bad=[], ignore=False)
        write = {"Body": encoded("".join(json.dumps(row) + "\n" for row in rows).encode())} | ({"Producer": client.name, "Sequence": number} if named else {})
        for _ in range(1 + (named and client.chance(0.2))):
            calls.append((w, now()))
            writer.stdin.write(json.dumps({"Table": name, "Write": write}) + "\n")
    writer.stdin.close()
    client.note("verdict", promise="P126", kind="close-did-not-wait", holds=writer.wait(25) == 0, detail=client.name)
    listener.join()


def encoded(value: bytes | None) -> str | None:
    return None if value is None else base64.b64encode(value).decode()


def kafka_producer(client: Client) -> None:
    """Notes the columns that each record must have. Tombstones are left out, since a reject is known by its bytes."""
    producer, pick = foreign.new_librdkafka(client, client.cluster.token), client.random
    for name, partition, value, verdict in foreign.records(client, [PLAIN, DELETING], pause=0.02):
        key, millis = pick.choice([None, b"", pick.randbytes(12)]), pick.randrange(1, 4_000_000_000) * 1000 + 500
        headers = [(pick.choice(["a", "é", ""]), pick.choice([None, b"", pick.randbytes(5)])) for _ in range(pick.randrange(3))]
        if value:
            client.note("kafka-columns", w=name_in(value), columns=[encoded(key), [{"key": k, "value": encoded(v)} for k, v in headers], stamp(millis / 1000), partition])
        producer.produce(name, value, key, partition=partition, timestamp=millis, headers=headers,
                         on_delivery=lambda error, message, verdict=verdict: verdict(error, message.offset()))
        producer.poll(0)
    producer.flush(30)


def name_in(value: bytes) -> str:
    return json.loads(value)["w"] if value.startswith(b"{") else value.decode().split()[-1]


def check_kafka_columns(client: Client) -> None:
    """Each row and reject has what its record had, and any other has nulls."""
    sent = {event["w"]: event["columns"] for file in client.run.folder.glob("librdkafka*") for event in map(json.loads, file.read_text().splitlines()) if event["op"] == "kafka-columns"}
    for name in PLAIN, DELETING:
        rows = client.cluster.rows(name, f"?columns=w,{KAFKA_COLUMNS}")
        rejects = client.cluster.call("GET", f"/v1/tables/{name}/rejects?columns=record,{KAFKA_COLUMNS}").ok().lines()
        for row in rows + [{"w": name_in(base64.b64decode(reject["record"])), **reject} for reject in rejects if reject["record"]]:
            got, wanted = [row[column] for column in KAFKA_COLUMNS.split(",")], sent.get(row["w"], [None] * 4)
            client.note("verdict", promise="P133" if row["w"] in sent else "P134", kind="wrong-kafka-columns", holds=got == wanted, detail=got != wanted and f"{row}, not {wanted}")


def busy_crews() -> list[list[tuple[Any, ...]]]:
    subprocess.run(["go", "build", "-o", PROGRAM, "./test/cases/parts/buffered"], check=True)
    return [[(f"repeater{crew}-{n}", repeater) for n in range(5)] + [(f"steady{crew}", http.steady_writer), (f"unnamed{crew}", http.unnamed_writer)] for crew in range(3)] + [
        [(f"deleter{n}", http.deleter) for n in range(3)] + [("historian", http.historian), ("gateway", http.gateway)],
        [("reader", http.reader, "node-1")] + [(f"follower-{name}", http.follower, name) for name in (PLAIN, DELETING)],
        [("librdkafka0", kafka_producer), ("go", go_writer)], [("consumer0", consumer, (PLAIN, DELETING, EXPIRING), 1000)]]
