# needs: kafka
# takes: 35
"""Promise 4: a cut-off peer delays other writers by at most 15 s. kafka-python asks its idlest node for leaders, and a slow store keeps all its connections
busy but the one to a node that refuses writes. One node after another loses the store, its peers or the catalog."""
import logging
import threading
import time

from _ingest_kafka import brokers
from harness import Cluster, expect, main, wait_until


def stall(cluster, victim, lost):
    """Returns how long it takes until all that was sent up to a moment after the victim's first refusal has landed."""
    from kafka import KafkaProducer
    producer = KafkaProducer(bootstrap_servers=brokers(cluster), security_protocol="SASL_PLAINTEXT", sasl_mechanism="PLAIN", sasl_plain_username="any",
                             sasl_plain_password=cluster.token)
    assert producer.partitions_for("scans")
    sent, stop = [], threading.Event()

    def send():
        while not stop.wait(0.005):
            sent.append(producer.send("scans", b'{"id": 1}', partition=len(sent) % 16))
    threading.Thread(target=send, daemon=True).start()
    assert wait_until(lambda: len(sent) > 32 and all(record.succeeded() for record in sent[:32]), 30)
    cluster.cut([victim], lost)
    began = time.monotonic()
    assert wait_until(lambda: cluster.call("GET", "/readyz", node=victim).status == 503, 15)
    count = len(sent) + 32
    landed = wait_until(lambda: len(sent) >= count and all(record.succeeded() for record in sent[:count]), began + 15 - time.monotonic())
    took = time.monotonic() - began
    expect(landed, f"15 s after {victim} lost {lost}, {sum(not record.succeeded() for record in sent[:count])} of the first {count} records are not acknowledged")
    stop.set()
    cluster.heal()
    assert cluster.await_ready()
    return round(took, 1)


def case():
    logging.disable(logging.CRITICAL)
    cluster = Cluster("--nodes 3 --store-latency 400ms")
    cluster.create("scans", id="long")
    first, second, third = cluster.nodes
    cuts = [(first, cluster.names("store")), (second, [first, third]), (third, cluster.names("catalog"))]
    return f"the stalls were {[stall(cluster, *cut) for cut in cuts]} s"


main(case)
