# fails: the producer still waits for the other
"""Promise 4. A producer (kafka-python, default settings, given both addresses) has been told of one node, since the other had fallen silent.
That one is killed just as the other wakes, so nobody could hang up on it. Its next record must be acknowledged within 15 s of there being a node."""
# needs: kafka
from harness import Cluster, expect, main, wait_until
from _ingest_kafka import KafkaPython


def case():
    cluster = Cluster("--nodes 2")
    cluster.create("scans", id="long")
    cluster.cut(["node-2"], [name for name in cluster.parts if name != "node-2"])
    assert wait_until(lambda: cluster.append("scans", [{"id": -1}]).status == 200 and len(cluster.call("GET", "/v1/cluster").json()["nodes"]) == 1, 60)
    producer = KafkaPython(cluster, "scans")
    producer.send()
    assert wait_until(producer.acknowledged, 60)
    cluster.kill("node-1")
    cluster.heal()
    assert cluster.await_ready("node-2", seconds=60)
    producer.send()
    expect(wait_until(lambda: 1 in producer.acknowledged(), 15), "15 s after a node that it was given became ready, the producer still waits for the other")


main(case)
