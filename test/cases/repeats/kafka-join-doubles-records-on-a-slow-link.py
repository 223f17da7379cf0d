"""docs/reference/kafka.md: after a join a node "first answers all that it has read" and then hangs up, so the retry that this causes doubles nothing.
librdkafka, with default settings, sends over a link that holds the answers up for a few seconds, as lost packets do, and a node joins just then."""
# needs: kafka
import time
from harness import Cluster, expect, main, wait_until
from _ingest_kafka import Librdkafka, brokers, drop_packets, keep_first_node


def case():
    cluster = Cluster("--nodes 2")
    cluster.create("scans", id="long")
    members = lambda: len(cluster.call("GET", "/v1/cluster").json().get("nodes", []))
    keep_first_node(cluster)
    producer = Librdkafka(cluster, "scans")

    def send(count):
        for _ in range(count):
            producer.send()
            time.sleep(0.05)

    send(5)
    assert wait_until(lambda: not producer.unanswered(), 20)
    host, port = brokers(cluster)[0].split(":")
    drop_packets(f"ip saddr {host} tcp sport {port} tcp flags & psh != 0")
    send(5)
    cluster.start("node-2")
    assert wait_until(lambda: send(1) or members() == 2, 30, step=0)
    send(20)
    cluster.heal()
    assert wait_until(lambda: not producer.unanswered(), 60)
    ids = sorted(row["id"] for row in cluster.rows("scans", "?where=id.ge.0"))
    expect(ids == sorted(producer.acknowledged()), f"{len(producer.acknowledged())} records were acknowledged, and the table has {len(ids)}")


main(case)
