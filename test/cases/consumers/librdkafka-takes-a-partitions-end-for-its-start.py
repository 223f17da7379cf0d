# needs: kafka
# takes: 40
"""docs/reference/kafka.md: a partition starts after its expired records. librdkafka asks for a partition's start and its end in two requests.
If an error for the first arrives together with an answer to the second, it forgets the error, and tells its application that the partition starts at its end.
Here the start takes some history that the store refuses, while the end is known."""
import collections

from _core_tools import checkpoint
from _kafka_clients import consumer, producer, send
from _kafka_wire import Wire
from _record_kafka import ago, expire
from _store_proxy import Proxy
from confluent_kafka import KafkaException, TopicPartition
from harness import Cluster, expect, main, wait_until


def refuse_reads(request) -> None:
    if request.command == "GET" and "/tables/" in request.path:
        raise ConnectionError


def case() -> None:
    cluster = Cluster("--nodes 1")
    cluster.create("scans", id="long", at="timestamptz")
    send(producer(cluster), "scans", [{"id": n, "at": ago(40 if n < 10 else 0)} for n in range(100)])
    expire(cluster, "scans")
    checkpoint(cluster, "scans")
    store, client = Proxy(cluster), consumer(cluster, log_level=0)

    def start() -> int | None:
        try:
            return client.get_watermark_offsets(TopicPartition("scans", 0), 30)[0]
        except KafkaException:
            return None

    assert Wire(cluster).offsets("scans", -1)[0][0] == 0
    store.on_request = refuse_reads
    starts = collections.Counter(start() for _ in range(1000))
    expect(starts.keys() <= {None, 10}, f"the partition starts at 10, and librdkafka said so many times: {dict(starts)}")
    assert starts[None], "the node needed no history"
    store.on_request = lambda _: None
    expect(wait_until(lambda: start() == 10, 60), "the start was not told once the store was back")


main(case)
