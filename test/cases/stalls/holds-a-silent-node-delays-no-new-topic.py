"""Promise 4. One node of two is paused and evicted. A busy producer (kafka-python, default settings) knows the other, and begins to send to more tables.
It must ask for their leaders, and must not be made to wait for the paused node. A slow store keeps its connection busy."""
# needs: kafka
import logging, threading, time
from harness import Cluster, expect, main, wait_until
from _ingest_kafka import brokers


def case():
    from kafka import KafkaProducer
    logging.disable(logging.CRITICAL)
    cluster, tables = Cluster("--nodes 2 --store-latency 100ms"), ["a", "b", "c"]
    for table in "scans", *tables:
        cluster.create(table, id="long")
    cluster.pause("node-2")
    assert wait_until(lambda: cluster.append("scans", [{"id": -1}]).status == 200 and len(cluster.call("GET", "/v1/cluster").json()["nodes"]) == 1, 60)
    producer = KafkaProducer(bootstrap_servers=brokers(cluster)[:1], security_protocol="SASL_PLAINTEXT", sasl_mechanism="PLAIN", sasl_plain_username="any",
                             sasl_plain_password=cluster.token)

    def load():
        while True:
            producer.send("scans", b'{"id": 1}')
            time.sleep(0.01)
    threading.Thread(target=load, daemon=True).start()
    assert wait_until(lambda: len(cluster.rows("scans")) > 50, 60)
    for table in tables:
        threading.Thread(target=producer.send, args=[table, b'{"id": 1}'], daemon=True).start()
        expect(wait_until(lambda: cluster.rows(table), 15), f"after 15 s, the first record for {table} has not landed")


main(case)
