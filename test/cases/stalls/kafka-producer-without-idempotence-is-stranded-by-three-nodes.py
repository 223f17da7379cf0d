# fails: the producer still waits for the three that are dead
# takes: 35
# needs: kafka
"""Promise 4, and docs/guarantees.md: "If most nodes are dead and not just cut off, the rest carry on". A producer (kafka-python, without idempotence,
given all five addresses) is told of three nodes while two are down. Those come back, but nobody hangs up on a producer that knows three.
Later those three die. The control is a producer that began once all five were up."""
import time

from _ingest_kafka import KafkaPython
from harness import Cluster, expect, main, wait_until


def case():
    cluster = Cluster("--nodes 5")
    cluster.create("scans", id="long")
    three, two = cluster.nodes[:3], cluster.nodes[3:]

    def new_producer():
        producer = KafkaPython(cluster, "scans", enable_idempotence=False)
        producer.send()
        assert wait_until(producer.acknowledged, 60)
        return producer
    cluster.kill(*two)
    assert wait_until(lambda: len(cluster.call("GET", "/v1/cluster").json()["nodes"]) == 3, 30)
    early = new_producer()
    cluster.start(*two)
    assert cluster.await_ready()
    time.sleep(5)
    control = new_producer()
    cluster.kill(*three)
    assert wait_until(lambda: all(cluster.append("scans", [{"id": -1}], node=node).status == 200 for node in two), 30)
    early.send()
    control.send()
    went_on = wait_until(lambda: 1 in early.acknowledged(), 15)
    assert wait_until(lambda: 1 in control.acknowledged(), 15), "the control is stuck too"
    expect(went_on, "15 s after two nodes that it was given took writes again, the producer still waits for the three that are dead")


main(case)
