# needs: kafka
"""After a reject at the end of a partition, an idle kafkajs consumer fetches thousands of times a second, until that partition gets a record.

docs/kafka.md: "Rejects are not delivered". A fetch with nothing to deliver should wait, as it does in a partition without a reject.
The node answers at once with a batch without records, to take the consumer past the reject. kafkajs ignores such a batch, and asks again."""
import time

from _kafka_clients import Printing, metric, producer, send
from harness import Cluster, expect, main, wait_until


def empty_batches_a_second(cluster, topic, last):
    cluster.create(topic)
    send(producer(cluster), topic, [{"id": 0}, last])
    reader = Printing(cluster, "kafkajs", topic)
    assert wait_until(lambda: reader.counts[0], 30)
    before = metric(cluster, "turntable_kafka_fetched_bytes_total")
    time.sleep(3)
    reader.stop()
    return round((metric(cluster, "turntable_kafka_fetched_bytes_total") - before) / 61 / 3)  # Such a batch has 61 bytes.


def case():
    cluster = Cluster("--nodes 1")
    assert empty_batches_a_second(cluster, "control", {"id": 1}) == 0
    rate = empty_batches_a_second(cluster, "scans", "not JSON")
    expect(rate < 20, f"with nothing to read, kafkajs fetched {rate} empty batches a second")


main(case)
