"""Promise 4. A producer (kafka-python, default settings, given both addresses) has been told of one node, since the other was down.
That one stops just as the other comes back, so nobody could hang up on it. Its next record must be acknowledged within 15 s of there being a node."""
# needs: kafka
from harness import Cluster, expect, main, wait_until
from _ingest_kafka import KafkaPython, keep_first_node


def case():
    cluster = Cluster("--nodes 2")
    cluster.create("scans", id="long")
    keep_first_node(cluster)
    producer = KafkaPython(cluster, "scans")
    producer.send()
    assert wait_until(producer.acknowledged, 60)
    cluster.signal(15, "node-1")
    assert wait_until(lambda: not cluster.is_running("node-1"), 60)
    cluster.start("node-2")
    assert cluster.await_ready("node-2", seconds=60)
    producer.send()
    expect(wait_until(lambda: 1 in producer.acknowledged(), 15), "15 s after a node that it was given became ready, the producer still waits for the other")


main(case)
