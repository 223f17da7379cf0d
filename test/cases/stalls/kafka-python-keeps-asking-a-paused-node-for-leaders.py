# fails: of the first 16 records are not acknowledged
# needs: kafka
"""Promise 4: a dead or cut-off peer delays other writers by at most 15 s. kafka-python has the `request.timeout.ms` that docs/kafka.md advises, and has learnt the
leaders, when one to which it has yet to connect is paused. A slow store keeps its other connections busy, so it asks for new leaders on the one that is idle."""
import logging
from harness import *
from _ingest_kafka import brokers


def case():
    from kafka import KafkaProducer
    logging.disable(logging.CRITICAL)
    cluster = Cluster("--nodes 5 --store-latency 400ms")
    cluster.create("scans", id="long")
    producer = KafkaProducer(bootstrap_servers=brokers(cluster)[:1], security_protocol="SASL_PLAINTEXT", sasl_mechanism="PLAIN", sasl_plain_username="any",
                             sasl_plain_password=cluster.token, request_timeout_ms=5000)
    assert producer.partitions_for("scans")
    linked = subprocess.check_output(["ss", "-Htn", "state", "established"], text=True)
    cluster.pause(victim := next(node for node in reversed(cluster.nodes) if cluster.parts[node]["kafka"] not in linked))
    began, sent = time.monotonic(), []
    while time.monotonic() < began + 17:
        sent.append(producer.send("scans", b'{"id": 1}', partition=len(sent) % 16))
        time.sleep(0.005)
    waiting = sum(not record.succeeded() for record in sent[:16])
    cluster.resume(victim)
    expect(wait_until(lambda: all(record.succeeded() for record in sent[:16]), 90), "some records never land, even once the node is back")
    expect(not waiting, f"17 s after {victim} was paused, {waiting} of the first 16 records are not acknowledged")


main(case)
