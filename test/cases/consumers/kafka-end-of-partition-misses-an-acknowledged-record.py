# takes: 75
# needs: kafka
"""A consumer that begins after a record was acknowledged is told that the partition ends before that record.

docs/kafka.md: "as soon as a record is acknowledged, consumers, reads and engines all see it". docs/guarantees.md: a node never answers with stale rows.
A Fetch that finds any records is answered from a view that may be 500 ms old, with that view's end as the high watermark.
librdkafka then reports the end of the partition, and a program that reads up to there stops early."""
import time

from _kafka_clients import consumer, ids, producer, send, take
from confluent_kafka import KafkaError, TopicPartition
from harness import Cluster, expect, main


def to_the_ends(client, topic):
    """Reads all partitions from their starts, until each has reported its end, as kcat -e does."""
    client.assign([TopicPartition(topic, partition, 0) for partition in range(16)])
    ended, records = set(), []
    while len(ended) < 16:
        m = client.poll(30)
        if m.error():
            assert m.error().code() == KafkaError._PARTITION_EOF, m.error()
            ended.add(m.partition())
        elif m.partition() not in ended:
            records.append(m)
    client.unassign()
    return sorted(ids(records))


def rounds(cluster, prefix, pause):
    """Each table has been quiet for ten seconds, and has another consumer."""
    topics, missed = [f"{prefix}_{n}" for n in range(20)], []
    writer, live, reader = producer(cluster, linger_ms=0), consumer(cluster), consumer(cluster, enable_partition_eof=True, fetch_wait_max_ms=10)
    for topic in topics:
        cluster.create(topic)
        send(writer, topic, [{"id": 0}], partition=0)
        assert to_the_ends(reader, topic) == [0]
    live.assign([TopicPartition(topic, 0, 0) for topic in topics])
    take(live, 99, 11)
    for topic in topics:
        send(writer, topic, [{"id": 1}], partition=1)
        time.sleep(pause)
        if to_the_ends(reader, topic) != [0, 1]:
            missed.append(topic)
    live.close()
    return missed


def case():
    cluster = Cluster("--nodes 1")
    assert rounds(cluster, "control", 0.6) == []
    missed = rounds(cluster, "scans", 0)
    expect(not missed, f"in {len(missed)} of 20 tables, a read to the partitions' ends lacked the record that had been acknowledged before it began")


main(case)
