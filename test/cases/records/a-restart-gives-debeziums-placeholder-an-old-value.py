# needs: kafka
# takes: 70
"""docs/reference/kafka.md: a producer's events count in the order of landing, which is the order of sending, and a batch with a placeholder is refused.

Java's idempotent producer, with its default settings, sends two events for each key, while the nodes are restarted one by one with SIGTERM. When the partition gets
another leader, the second event reaches that node before the first has landed through the old one. With a placeholder, it got the value from before the first.
With whole rows, it must still land second. A placeholder at the end must change nothing.
CONTROL=1 restarts no node. ONE_IN_FLIGHT=1 has one batch in flight, as Kafka Connect does by default."""
# ruff: noqa: B023 - a function made in a loop is used in that round
import os
import signal
import threading
import time

import harness
from _ingest_kafka import Java
from harness import Cluster, expect, wait_until

KEYS, LAG, PLACEHOLDER = 40_000, 12, "__debezium_unavailable_value"


def case():
    cluster = Cluster("--nodes 4 --store-latency 25ms --catalog-latency 5ms")
    columns = [{"name": "id", "type": "long", "required": True}, {"name": "status", "type": "string"}, {"name": "document", "type": "string"}]
    cluster.call("PUT", "/v1/tables/orders", {"columns": columns, "key": ["id"]}).ok()
    cluster.call("PUT", "/v1/topics/shop.public.orders", {"table": "orders", "envelope": "debezium"}).ok()
    cluster.append("orders", [{"id": n, "status": "placed", "document": "old"} for n in range(KEYS)]).ok()
    producer, done = Java(cluster, "shop.public.orders", **({"max_in_flight_requests_per_connection": 1} if os.environ.get("ONE_IN_FLIGHT") else {})), threading.Event()

    def update(n, status, document):
        producer.send({"op": "u", "before": None, "after": {"id": n, "status": status, "document": document}}, partition=0)

    def source():
        for n in range(KEYS):
            update(n, "amended", "new")
            if n >= LAG:
                update(n - LAG, "shipped", "new")
            time.sleep(0.004)
            while producer.unanswered() > 100 and not done.is_set():
                time.sleep(0.004)
            if done.is_set():
                return
    (sender := threading.Thread(target=source)).start()
    time.sleep(3)
    for node in cluster.nodes * 3:
        if not os.environ.get("CONTROL"):
            cluster.signal(signal.SIGTERM, node)
            assert wait_until(lambda: not cluster.is_running(node), 60)
            time.sleep(0.5)
            cluster.start(node)
            assert cluster.await_ready()
        time.sleep(2.5)
    done.set()
    sender.join()
    assert wait_until(lambda: not producer.unanswered(), 90) and len(producer.acknowledged()) == len(producer.sent_at), set(producer.answers.values())
    rows = cluster.rows("orders", "?where=status.eq.shipped")
    assert len(rows) > 500 and not cluster.call("GET", "/v1/tables/orders/rejects").ok().text
    stale = sorted(set(range((len(producer.sent_at) - LAG) // 2)) - {row["id"] for row in rows if row["document"] == "new"})
    if stale:
        print("the changes of one key:", *cluster.rows("orders", f"?after=0&where=id.eq.{stale[0]}&columns=id,status,document,_turntable_version"), sep="\n")
    expect(not stale, f"{len(stale)} of {len(rows)} keys have the value from before an acknowledged update, such as {stale[:5]}")
    update(0, "lost", PLACEHOLDER)
    assert wait_until(lambda: not producer.unanswered(), 90)
    expect(len(producer.acknowledged()) < len(producer.sent_at) and not cluster.rows("orders", "?where=status.eq.lost"), "a placeholder was taken")
    return f"all {len(rows)} keys have the new value"


harness.main(case)
