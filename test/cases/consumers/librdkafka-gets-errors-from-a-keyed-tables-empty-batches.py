# needs: kafka
"""docs/kafka.md: "A consumer can read any table, whether its rows came from Kafka, over HTTP or from an engine".

A keyed table gets small writes over HTTP, and the manual's own consumer reads it with default settings. Each write has rows in few partitions, so the others get a batch without records.
librdkafka takes each such batch for a record that is too large, and doubles its limit. From about the tenth on, it gives the application MSG_SIZE_TOO_LARGE for each.
The manual's loop prints those errors as rows, and the usual `if message.error(): raise` ends the consumer. A run of bad records in a plain table does the same.
The control is a table without a key."""
import collections
import time

import harness
from confluent_kafka import Consumer, Producer
from harness import Cluster, expect

WRITES = 30


def case():
    cluster = Cluster("--nodes 1")
    settings = {"bootstrap.servers": cluster.parts[cluster.nodes[0]]["kafka"], "security.protocol": "SASL_PLAINTEXT", "sasl.mechanism": "PLAIN", "sasl.username": "any", "sasl.password": cluster.token}
    producer = Producer(settings | {"enable.idempotence": True})

    def play(table, write, **more):
        cluster.call("PUT", f"/v1/tables/{table}", {"columns": [{"name": "id", "type": "long", "required": True}], **more}).ok()
        consumer, rows, errors = Consumer(settings | {"group.id": table, "auto.offset.reset": "earliest"}), 0, collections.Counter()
        consumer.subscribe([table])
        while not consumer.assignment():
            consumer.poll(0.1)
        for n in range(WRITES):
            write(table, n)
            until = time.monotonic() + (0.2 if n < WRITES - 1 else 2)
            while time.monotonic() < until:
                if (message := consumer.poll(0.05)) is not None and message.error():
                    errors[message.error().name()] += 1
                    last = message.value()
                rows += message is not None and not message.error()
        consumer.close()
        print(f"{table}: {rows} rows, and the errors {dict(errors)}", *[last] * bool(errors) if errors else [])
        return rows, sum(errors.values())

    def over_http(table, n):
        cluster.append(table, [{"id": n}]).ok()

    def bad_record(table, n):
        producer.produce(table, "not JSON", partition=0)
        assert not producer.flush(10)
    assert play("plain", over_http) == (WRITES, 0)
    rows, errors = play("keyed", over_http, key=["id"])
    _, after_rejects = play("dirty", bad_record)
    expect(not errors and not after_rejects, f"{WRITES} writes to a keyed table gave a consumer {rows} rows and {errors} errors, and {WRITES} bad records gave one {after_rejects} errors")


harness.main(case)
