"""What the cases about consumers share."""
import datetime
import json
import time

from confluent_kafka import Consumer
from harness import wait_until


def settings(cluster):
    return {"bootstrap.servers": cluster.parts[cluster.nodes[0]]["kafka"], "security.protocol": "SASL_PLAINTEXT", "sasl.mechanism": "PLAIN",
            "sasl.username": "any", "sasl.password": cluster.token, "log_level": 0}


def ago(days=0):
    return (datetime.datetime.now(datetime.UTC) - datetime.timedelta(days=days)).isoformat()


def consume(cluster, topic, seconds=3, meanwhile=lambda: None, last=None):
    """Runs a member of the topic's group, with default settings, and returns its rows. `meanwhile` is called once it has its partitions. It waits longer for the id `last`."""
    consumer, rows = Consumer(settings(cluster) | {"group.id": topic}), []

    def poll(seconds):
        until = time.monotonic() + seconds
        while time.monotonic() < until:
            rows.extend(json.loads(one.value()) for one in consumer.consume(100, 0.1) if not one.error())
    consumer.subscribe([topic])
    assert wait_until(lambda: poll(0.2) or consumer.assignment(), 30)
    poll(1.5)
    meanwhile()
    poll(seconds)
    wait_until(lambda: last is None or poll(0.2) or any(row["id"] == last for row in rows), 30)
    consumer.close()
    return rows


def expire(cluster, table):
    """Sets a rule of 30 days, and waits for its first expiry."""
    cluster.call("PATCH", f"/v1/tables/{table}", {"retention": {"column": "at", "keep": "30d"}}).ok()
    assert wait_until(lambda: any(one["kind"] == "expire" for one in cluster.versions(table)), 40)
