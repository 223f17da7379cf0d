# needs: kafka
# takes: 60
"""Promise 4: a dead or cut-off peer "delays other writers by at most 15 seconds". HAProxy runs deploy/haproxy/haproxy.cfg, with only its addresses changed.
Four producers with default timeouts send 4,000 records a second through it, over TLS. The node with most of their connections is in turn paused,
cut off without a sound, killed and drained. No record may wait over 15 s or be lost, and the idempotent producers' must land once and in order."""
import logging
import pathlib
import signal
import subprocess
import threading
import time

from _ingest_kafka import Java, KafkaPython, Librdkafka, drop_packets
from harness import Cluster, expect, main, wait_until


def start_haproxy(cluster, address, ca):
    text = pathlib.Path("deploy/haproxy/haproxy.cfg").read_text().replace("bind :9092", f"bind {address}").replace("/etc/haproxy/turntable-ca.pem", ca)
    for node in cluster.nodes:
        text = text.replace(f"{node}.example.com:9092", f"{cluster.parts[node]['kafka']} port {cluster.url(node).rpartition(':')[2]}")
    (path := cluster.directory / "haproxy.cfg").write_text(text)
    subprocess.Popen(["bin/haproxy", "-db", "-f", path])


def case():
    logging.disable(logging.CRITICAL)
    cluster = Cluster("--nodes 3 --tls")
    host = lambda node: cluster.parts[node]["kafka"].partition(":")[0]
    cluster.down()
    address = cluster.environment["TURNTABLE_KAFKA_ADVERTISE"] = host("node-1") + ":9092"  # The certificate is valid for that host.
    cluster.up()
    start_haproxy(cluster, address, ca := str(cluster.directory / "certs/ca.pem"))
    for table in "java", "librdkafka", "python", "plain":
        cluster.create(table, id="long")
    front = {"bootstrap_servers": address, "security_protocol": "SASL_SSL"}
    producers = {
        "java": Java(cluster, "java", ssl_truststore_type="PEM", ssl_truststore_location=ca, **front),
        "librdkafka": Librdkafka(cluster, "librdkafka", enable_idempotence=True, ssl_ca_location=ca, **front),
        "python": KafkaPython(cluster, "python", ssl_cafile=ca, **front),
        "plain": Librdkafka(cluster, "plain", ssl_ca_location=ca, **front),
    }
    for producer in producers.values():
        producer.send()
    assert wait_until(lambda: all(p.acknowledged() for p in producers.values()), 30)
    stop = threading.Event()

    def load():
        began, step = time.monotonic(), 0
        while not stop.wait(max(0, began + (step := step + 1) / 1000 - time.monotonic())):
            for p in producers.values():
                p.send(partition=step % 16)

    def connections(node):
        return float(cluster.call("GET", "/metrics", node=node).ok().text.partition("\nturntable_kafka_connections ")[2].split()[0])

    def silence(node):
        drop_packets(f"ip daddr {host(node)} tcp dport != 9092")
        drop_packets(f"ip saddr {host(node)} tcp sport != 9092")

    def restart(node):
        assert wait_until(lambda: not cluster.is_running(node), 30)
        cluster.start(node)

    (sender := threading.Thread(target=load)).start()
    waits = {}
    for fault, harm, mend in [("paused", cluster.pause, cluster.resume), ("silent", silence, lambda _: cluster.heal()),
                              ("killed", cluster.kill, restart), ("drained", lambda node: cluster.signal(signal.SIGTERM, node), restart)]:
        time.sleep(2)
        first = len(producers["plain"].sent_at)
        harm(victim := max(cluster.nodes, key=connections))
        time.sleep(3)
        sent = [(p, n) for p in producers.values() for n in range(first, len(producers["plain"].sent_at))]
        wait_until(lambda sent=sent: all(n in p.delays for p, n in sent), 16, step=0.5)
        waits[fault] = round(max(p.delays.get(n, 99) for p, n in sent), 1)
        expect(waits[fault] <= 15, f"the longest waits were {waits}")
        mend(victim)
        assert cluster.await_ready()
    stop.set()
    sender.join()
    wait_until(lambda: not any(p.unanswered() for p in producers.values()), 15)
    for table, p in producers.items():
        ids, count = [row["id"] for row in cluster.rows(table)], len(p.sent_at)
        expect(len(p.acknowledged()) == count == len(set(ids)), f"{table}: of {count} records, {len(p.acknowledged())} are acknowledged and {len(set(ids))} stored")
        expect(max(p.delays.values()) <= 15, f"{table}: a record waited {max(p.delays.values()):.0f} s")
        by_partition = lambda numbers: sorted(numbers, key=lambda n: n % 16)
        expect(table == "plain" or by_partition(ids) == by_partition(range(count)), f"{table}: records are doubled or out of order")
    return f"{4 * count} records; the longest waits were {waits}"


main(case)
