# fails: the record is not acknowledged
# needs: kafka
"""P72: writes go on within 15 s of a fault's end. kafka-python doubles its pause after each refused connection, up to 30 s, and so it sleeps on after an outage of all nodes.
The node comes back just as a long pause begins. A second producer, with a short `reconnect_backoff_max_ms`, shows that the cluster takes records meanwhile."""
import logging
from harness import *
from _ingest_kafka import brokers


def case():
    from kafka import KafkaProducer
    cluster, pauses = Cluster("--nodes 1"), [0]
    cluster.create("scans", id="long")
    log = logging.getLogger("kafka.net.manager")
    log.setLevel(logging.DEBUG)
    log.addFilter(lambda record: "reconnect backoff" in record.msg and pauses.append(record.args[1]))
    usual, eager = [KafkaProducer(bootstrap_servers=brokers(cluster), security_protocol="SASL_PLAINTEXT", sasl_mechanism="PLAIN", sasl_plain_username="any",
                                  sasl_plain_password=cluster.token, request_timeout_ms=5000, **more) for more in ({}, {"reconnect_backoff_max_ms": 1000})]
    send = lambda producer: producer.send("scans", b'{"id": 1}', partition=0)
    for producer in usual, eager:
        send(producer).get(30)
    cluster.kill(*cluster.nodes)
    record, control = send(usual), send(eager)
    wait_until(lambda: max(pauses) > 20_000, 60)
    cluster.start(*cluster.nodes)
    assert cluster.await_ready()
    went_on = wait_until(record.succeeded, 15)
    assert control.succeeded() or wait_until(control.succeeded, 5)
    expect(wait_until(record.succeeded, 60), "the record never lands")
    expect(went_on, f"15 s after the node was ready, the record is not acknowledged. The producer pauses for {max(pauses) / 1000:.0f} s")


main(case)
