# needs: kafka
# takes: 40
"""docs/reference/kafka.md: Java's producer splits a compressed batch that holds more than a node takes. Its records must then land once and in order,
in several partitions and although a node is killed. With a `batch.size` above `--max-body` a split changes nothing, and the batch must fail and not go round for ever."""
from _ingest_kafka import Java
from _kafka_clients import metric
from harness import Cluster, expect, main, wait_until

REPORT, PARTITIONS = " ".join(f"sensor-{k}=ok" for k in range(300)), 4


def backlog(c, producer, count):
    c.pause(*c.nodes)
    for _ in range(count):
        producer.send({"id": len(producer.sent_at), "val": REPORT}, len(producer.sent_at) % PARTITIONS)
    c.resume(*c.nodes)


def case():
    c = Cluster("--nodes 3", max_body=300_000)
    c.create("fits"), c.create("exceeds")
    producer = Java(c, "fits", compression_type="zstd", batch_size=200_000, linger_ms=5)
    for _ in range(60):  # Java lowers its guess of the ratio by 0.005 with each batch.
        for _ in range(4 * PARTITIONS):
            producer.send({"id": len(producer.sent_at), "val": REPORT}, len(producer.sent_at) % PARTITIONS)
        assert wait_until(lambda: not producer.unanswered(), 20, 0.002)
    backlog(c, producer, 4000)
    splits = lambda: metric(c, 'turntable_kafka_batches_total{code="MESSAGE_TOO_LARGE"}')
    assert wait_until(splits, 30, 0.01)
    c.kill(c.nodes[2])
    expect(wait_until(lambda: not producer.unanswered(), 100), f"{producer.unanswered()} records have no answer")
    expect(not any(producer.answers.values()), f"the producer has given up records: {set(producer.answers.values())}")
    stored = [row["id"] for row in c.rows("fits", "?columns=id")]
    expect(sorted(stored, key=lambda n: n % PARTITIONS) == sorted(range(len(producer.sent_at)), key=lambda n: n % PARTITIONS), "the rows are not those that were sent, in order")

    producer = Java(c, "exceeds", compression_type="zstd", batch_size=1_000_000, linger_ms=2000, delivery_timeout_ms=3_600_000)
    for n in range(100):
        producer.send({"id": n, "val": REPORT})
    expect(wait_until(lambda: not producer.unanswered(), 60), "the producer goes on splitting")
    stored = [row["id"] for row in c.rows("exceeds", "?columns=id")]
    expect(stored == producer.acknowledged(), f"{len(producer.acknowledged())} records were acknowledged, and {len(stored)} are stored")
    assert any("RecordBatchTooLarge" in error for error in producer.answers.values()), set(producer.answers.values())


main(case)
