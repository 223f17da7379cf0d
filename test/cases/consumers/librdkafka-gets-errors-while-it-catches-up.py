# needs: kafka
# takes: 60
"""A librdkafka consumer that starts at the beginning gets MSG_SIZE_TOO_LARGE hundreds of times, if another consumer has been reading at the head.

docs/kafka.md: "A consumer can read any table". The table has no reject, no deleted row and no record of over 30 bytes, and nothing fails.
The node has many short chunks from the head, and sends a batch without records whenever it meets one that is missing.
librdkafka takes each for a record that did not fit, and from a partition's eleventh on reports it. Programs that raise a message's error stop there."""
import json
import time

from _kafka_clients import consumer, producer, take
from confluent_kafka import TopicPartition
from harness import Cluster, expect, main


def from_the_start(cluster, topic):
    reader = consumer(cluster)
    reader.assign([TopicPartition(topic, partition, 0) for partition in range(16)])
    return reader


def catch_up(cluster, topic, with_other):
    """Returns the errors of a consumer that begins after 20 s of 50 records a second."""
    cluster.create(topic)
    writer, other = producer(cluster), with_other and from_the_start(cluster, topic)
    for n in range(1000):
        writer.produce(topic, json.dumps({"id": n}), partition=n % 16)
        time.sleep(0.02)
    assert writer.flush(30) == 0
    records, errors = take(from_the_start(cluster, topic), 1000, 30)
    assert len(records) == 1000
    if other:
        other.close()
    return errors


def case():
    cluster = Cluster("--store-latency 5ms")
    assert catch_up(cluster, "control", False) == []
    errors = catch_up(cluster, "scans", True)
    expect(not errors, f"beside its 1,000 records, the consumer got {len(errors)} errors, such as {errors[:1]}")


main(case)
