"""Promise 4, with the timeouts of docs/kafka.md's example. Java's producer and librdkafka send to all partitions while one node of three
is paused for good. No record may wait over 15 s, and each must land once."""
# needs: kafka
import time
from harness import Cluster, expect, main, wait_until
from _ingest_kafka import Java, Librdkafka


def case():
    cluster = Cluster("--nodes 3")
    for table in "java", "librdkafka":
        cluster.create(table, id="long")
    producers = {
        "java": Java(cluster, "java", request_timeout_ms=5000, socket_connection_setup_timeout_ms=2000, socket_connection_setup_timeout_max_ms=2000),
        "librdkafka": Librdkafka(cluster, "librdkafka", enable_idempotence=True, request_timeout_ms=4000, socket_timeout_ms=5000, socket_connection_setup_timeout_ms=2000)}

    def send(count):
        for step in range(count):
            for producer in producers.values():
                producer.send(partition=step % 16)
            time.sleep(0.02)
        return wait_until(lambda: not any(p.unanswered() for p in producers.values()), 60)

    assert send(32)
    taken = lambda node: sum(float(line.split()[1]) for line in cluster.call("GET", "/metrics", node=node).text.splitlines()
                             if line.startswith("turntable_kafka_batches_total"))
    other, _, busiest = sorted(cluster.nodes, key=taken)
    cluster.pause(busiest)
    send(400)
    waits = {table: round(max(p.delays.get(n, 60) for n in range(32, 432)), 1) for table, p in producers.items()}
    expect(max(waits.values()) <= 15, f"the longest waits, in seconds, were {waits}")
    for table in producers:
        ids = sorted(row["id"] for row in cluster.rows(table, node=other))
        expect(ids == list(range(432)), f"{table} sent 432 records, and its table has {len(ids)}")
    return f"the longest waits, in seconds, were {waits}"


main(case)
