# needs: kafka
"""docs/guarantees.md: a consumer passes over no row that is still there. librdkafka is told to read from the beginning while its table has another name for a moment.
If its question for that offset fails for good, it follows auto.offset.reset, which by default is the end."""
from _kafka_clients import consumer, ids, producer, send, take
from confluent_kafka import OFFSET_BEGINNING, TopicPartition
from harness import Cluster, expect, main


def case():
    c = Cluster("--nodes 1")
    c.create("scans")
    send(producer(c), "scans", [{"id": 1}])
    reader = consumer(c)
    assert reader.get_watermark_offsets(TopicPartition("scans", 0), 30) == (0, 1)
    assert c.cli("rename", "scans", "away").returncode == 0
    reader.assign([TopicPartition("scans", 0, OFFSET_BEGINNING)])
    _, errors = take(reader, 1, 3)
    assert c.cli("rename", "away", "scans").returncode == 0
    expect(ids(take(reader, 1, 45)[0]) == [1], f"the consumer never got the row, after the errors {errors}")


main(case)
