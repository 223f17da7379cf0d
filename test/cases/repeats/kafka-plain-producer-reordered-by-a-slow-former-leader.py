"""docs/reference/kafka.md: without idempotence, "a partition's order holds as long as nothing is retried". A producer sends one batch to the
partition's former leader, and the next to the new one without waiting. The first is held up for longer than a new leader waits."""
import threading, time
from harness import Cluster, expect, main, wait_until
from _ingest_kafka import Connection, batch, drop_packets


def case():
    cluster = Cluster("--nodes 2")
    cluster.create("scans", id="long")
    former, new = Connection(cluster, 0), Connection(cluster, 1)
    drop_packets(f"tcp sport {former.link.getsockname()[1]}")
    sends = [threading.Thread(target=link.send, args=("scans", batch([{"id": n}]))) for n, link in enumerate((former, new))]
    for send in sends:
        send.start()
        time.sleep(0.2)
    wait_until(lambda: cluster.rows("scans"), 5)
    cluster.heal()
    for send in sends:
        send.join()
    ids = [row["id"] for row in cluster.rows("scans")]
    expect(ids == sorted(ids), f"nothing was retried, and the partition has {ids}")


main(case)
