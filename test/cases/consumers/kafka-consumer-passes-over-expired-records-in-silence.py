# needs: kafka
"""One old row that does not expire keeps all consumers of its table from being told that they have fallen behind retention.

docs/kafka.md: "A consumer that falls behind retention gets OFFSET_OUT_OF_RANGE", and "Alert on turntable_kafka_offset_out_of_range_total".
Every partition's start is held at the table's first row that is left, in whichever partition that is. A row with a null time never expires."""
import datetime

from _kafka_clients import consumer, ids, metric, producer, send, take
from confluent_kafka import TopicPartition
from harness import Cluster, expect, main, wait_until


def ago(days):
    return (datetime.datetime.now(datetime.UTC) - datetime.timedelta(days=days)).isoformat()


def fall_behind(cluster, topic, first):
    """Returns whether a consumer of the partition 1 is told that 99 records have expired before it read them."""
    cluster.create(topic, id="long", at="timestamptz")
    writer = producer(cluster)
    send(writer, topic, [{"id": -1, "at": first}], partition=7)
    old = send(writer, topic, [{"id": n, "at": ago(10)} for n in range(100)], partition=1)
    send(writer, topic, [{"id": 100, "at": ago(0)}], partition=1)
    cluster.call("PATCH", f"/v1/tables/{topic}", {"retention": {"column": "at", "keep": "7d"}}).ok()
    assert wait_until(lambda: len(cluster.rows(topic)) <= 2, 90)
    reader, before = consumer(cluster, auto_offset_reset="error"), metric(cluster, "turntable_kafka_offset_out_of_range_total")
    reader.assign([TopicPartition(topic, 1, old[1])])
    records, errors = take(reader, 1, 5)
    counted = metric(cluster, "turntable_kafka_offset_out_of_range_total") - before
    print(topic, "records:", ids(records), "errors:", [e.str() for e in errors], "counted:", counted, "range:", reader.get_watermark_offsets(TopicPartition(topic, 1)))
    return bool(errors) and counted > 0


def case():
    cluster = Cluster("--nodes 1", epoch_length="250ms")
    assert fall_behind(cluster, "control", ago(10))
    expect(fall_behind(cluster, "scans", None), "a consumer passed over the 99 oldest records of its partition, which had expired, with no error and no metric")


main(case)
