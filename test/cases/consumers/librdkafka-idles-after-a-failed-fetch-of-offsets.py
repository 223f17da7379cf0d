# needs: kafka
"""A consumer reads on after an outage. Here the store fails just when librdkafka has been given its partitions, and asks for their committed offsets.
If it is told NOT_COORDINATOR, it never asks again. It stays in its group with all its partitions, and reads nothing."""
import time

from _ingest_kafka import brokers
from confluent_kafka import Consumer
from harness import Cluster, expect, main, wait_until


def case() -> None:
    cluster = Cluster("--nodes 3")
    cluster.create("scans", id="long")
    cluster.append("scans", [{"id": 1}]).ok()
    member = Consumer({"bootstrap.servers": ",".join(brokers(cluster)), "security.protocol": "SASL_PLAINTEXT", "sasl.mechanism": "PLAIN", "sasl.username": "any",
                       "sasl.password": cluster.token, "group.id": "readers", "auto.offset.reset": "earliest", "log_level": 0})
    assignments, errors = [], []

    def on_assign(_: Consumer, partitions: list) -> None:
        if not assignments:
            cluster.pause("store")
        assignments.append(partitions)

    def poll() -> bool:
        messages = member.consume(10, 0.1)
        errors.extend(message.error().str() for message in messages if message.error())
        return any(not message.error() for message in messages)

    member.subscribe(["scans"], on_assign=on_assign)
    assert wait_until(lambda: poll() or assignments, 60), "the consumer got no partitions"
    time.sleep(5)
    cluster.resume("store")
    expect(wait_until(poll, 60), f"the consumer had read nothing a minute after the outage, and had reported {errors}")
    expect(not errors, f"the consumer reported {errors}")
    member.close()


main(case)
