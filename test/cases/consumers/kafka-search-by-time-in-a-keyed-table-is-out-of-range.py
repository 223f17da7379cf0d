# needs: kafka
"""A consumer that seeks by time in a keyed table with retention is put before the partition's start, and skips all the rows that are left.

docs/reference/kafka.md: "An offset by time is that of the first record with that timestamp or a later one". The search also finds a keyed
table's expired rows until they are erased, but a fetch of one gets OFFSET_OUT_OF_RANGE, and by default the client then goes to the end."""
import datetime
import time

from _kafka_clients import consumer, ids, producer, send, take
from confluent_kafka import TopicPartition
from harness import Cluster, expect, main, wait_until


def ago(days):
    return (datetime.datetime.now(datetime.UTC) - datetime.timedelta(days=days)).isoformat()


def replay(cluster, name, *key):
    """Returns the offset of an hour ago, the partition's start, and the rows that a consumer with default settings gets from that offset."""
    done = cluster.cli("create", name, "id:long:required", "at:timestamptz", *key)
    assert done.returncode == 0, done.stderr
    send(producer(cluster), name, [{"id": -1, "at": ago(10)}] + [{"id": n, "at": ago(0)} for n in range(100)])
    cluster.call("PATCH", f"/v1/tables/{name}", {"retention": {"column": "at", "keep": "7d"}}).ok()
    assert wait_until(lambda: len(cluster.rows(name)) == 100, 45)
    reader = consumer(cluster, name)
    found = reader.offsets_for_times([TopicPartition(name, 0, int(time.time() - 3600) * 1000)], 20)
    start, _ = reader.get_watermark_offsets(TopicPartition(name, 0), 20)
    reader.assign(found)
    return found[0].offset, start, [n for n in ids(take(reader, 101, 6)[0]) if n >= 0]


def case():
    cluster = Cluster("--nodes 1", epoch_length="250ms")
    assert replay(cluster, "control") == (1, 1, list(range(100)))
    offset, start, got = replay(cluster, "orders", "--key", "id")
    expect(offset >= start, f"an offset by time lies before the partition's start: {offset} < {start}. The consumer got {len(got)} of the 100 rows that are left")
    expect(got == list(range(100)), f"from offset {offset}, the consumer got {len(got)} of 100 rows")


main(case)
