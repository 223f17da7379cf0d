# takes: 34
# needs: kafka
"""docs/reference/kafka.md: a partition "starts after the last of [the expired rows] that it had". docs/kafka.md gives OFFSET_OUT_OF_RANGE to a consumer "behind retention".
A consumer has read and committed all that its partition has. A bad record follows, which becomes a reject, and later a good one. An old row of another
partition expires. The consumer has missed nothing, but gets OFFSET_OUT_OF_RANGE, and with its default settings never gets the good record. The control has no bad record."""
import json
import time

import confluent_kafka
from _ingest_kafka import Librdkafka, brokers
from _removal_common import ago, retain
from harness import Cluster, expect, main, wait_until


def consumed(cluster, table, bad):
    cluster.create(table, id="long", at="timestamptz")
    producer = Librdkafka(cluster, table, enable_idempotence=True)
    settings = {"bootstrap.servers": ",".join(brokers(cluster)), "security.protocol": "SASL_PLAINTEXT", "sasl.mechanism": "PLAIN",
                "sasl.username": "any", "sasl.password": cluster.token, "group.id": table}

    def send(row, partition):
        producer.send(row, partition)
        assert wait_until(lambda: not producer.unanswered(), 20) and not any(producer.answers.values())

    def take(**place):
        consumer = confluent_kafka.Consumer(settings)
        consumer.assign([confluent_kafka.TopicPartition(table, 0, **place)])
        records = [json.loads(record.value())["id"] for record in consumer.consume(1, 8) if not record.error()]
        consumer.close()  # This commits.
        return records

    send({"id": 1, "at": ago(7200)}, 0)
    assert take(offset=0) == [1]
    if bad:
        send({"id": "no number"}, 0)
    send({"id": 2, "at": ago(7200)}, 1)
    send({"id": 3, "at": ago(0)}, 0)
    retain(cluster, table, "at", "1h")
    assert wait_until(lambda: [row["id"] for row in cluster.rows(table)] == [3], 40)
    time.sleep(11)  # A consumer may get an expired row for ten seconds.
    return take()


def case():
    cluster = Cluster("--nodes 1", epoch_length="1s")
    assert (control := consumed(cluster, "control", bad=False)) == [3], control
    expect(consumed(cluster, "scans", bad=True) == [3], "the consumer had read every record of its partition that expired, and still passed over the live record 3")


main(case)
