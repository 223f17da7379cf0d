# needs: kafka
"""docs/reference/kafka.md: a join moves no partition of a producer without idempotence. No node can tell whether a first batch is on its way, so that must
hold before any has been read. librdkafka learns the leaders from three nodes, and asks again once two more have joined. An idempotent one must use those."""
from _ingest_kafka import Librdkafka
from harness import Cluster, expect, main, wait_until


def case():
    cluster = Cluster("--nodes 5")
    cluster.create("scans")
    late = cluster.nodes[3:]
    cluster.kill(*late)
    assert wait_until(lambda: all(len(cluster.call("GET", "/v1/cluster", node=n).json().get("nodes", [])) == 3 for n in range(3)), 30)
    plain, idempotent = Librdkafka(cluster, "scans"), Librdkafka(cluster, "scans", enable_idempotence=True, client_id="other")

    def leaders(producer, brokers):
        assert wait_until(lambda: len(producer.client.list_topics("scans", timeout=20).brokers) == brokers, 30)
        return {n: p.leader for n, p in producer.client.list_topics("scans", timeout=20).topics["scans"].partitions.items()}

    before = leaders(plain, 3)
    for partition in {leader: n for n, leader in before.items()}.values():
        plain.send(partition=partition), idempotent.send(partition=partition)
    assert wait_until(lambda: not plain.unanswered() + idempotent.unanswered(), 20)
    cluster.start(*late)
    assert cluster.await_ready()
    expect(wait_until(lambda: leaders(idempotent, 5) != before, 20), "the idempotent producer does not use the new nodes")
    moved = [n for n, leader in leaders(plain, 5).items() if leader != before[n]]
    expect(not moved, f"the partitions {moved} have moved")


main(case)
