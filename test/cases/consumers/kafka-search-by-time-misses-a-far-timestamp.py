# needs: kafka
"""A search by time passes over records whose timestamps are beyond the year 9999, as from a producer that gives microseconds.

docs/reference/kafka.md: "An offset by time is that of the first record with that timestamp or a later one."
Consumers get such a record with its timestamp as sent. The search looks only at the column _turntable_timestamp, which is null for it."""
from _kafka_clients import consumer, producer, send, take
from confluent_kafka import TopicPartition
from harness import Cluster, expect, main

NOW = 1_800_000_000_000


def found(cluster, topic, timestamp):
    cluster.create(topic)
    writer, reader = producer(cluster), consumer(cluster)
    send(writer, topic, [{"id": 0}], timestamp=timestamp)
    send(writer, topic, [{"id": 1}], timestamp=NOW + 2)
    reader.assign([TopicPartition(topic, 0, 0)])
    assert take(reader, 2, 30)[0][0].timestamp()[1] == timestamp
    return reader.offsets_for_times([TopicPartition(topic, 0, NOW)], 30)[0].offset


def case():
    cluster = Cluster("--nodes 1")
    assert found(cluster, "control", NOW + 1) == 0
    offset = found(cluster, "scans", NOW * 1000)
    expect(offset == 0, f"the record at the offset 0 has a later timestamp than was asked for, and the answer was {offset}")


main(case)
