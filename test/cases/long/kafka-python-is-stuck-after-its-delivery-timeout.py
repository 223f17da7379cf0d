# fails: a new record has no acknowledgment
"""P59 and P72: a producer goes on within 15 s of a fault's end.
kafka-python, with its default settings, sends during a pause of the store that outlasts its delivery timeout of 120 s.
A record that it sends afterwards must be answered."""
# needs: kafka
import time
from harness import Cluster, expect, main, wait_until
from _ingest_kafka import KafkaPython


def case():
    cluster = Cluster("--nodes 1")
    cluster.create("scans", id="long")
    producer = KafkaPython(cluster, "scans", reconnect_backoff_max_ms=1000)  # as the known issues advise
    producer.send()
    assert wait_until(producer.acknowledged, 20)
    cluster.pause(*cluster.names("store"))
    producer.send()
    time.sleep(125)
    cluster.resume(*cluster.names("store"))
    assert cluster.await_ready()
    producer.send()
    expect(wait_until(lambda: 2 in producer.acknowledged(), 60), f"60 s after the outage a new record has no acknowledgment: {producer.answers}")


main(case)
