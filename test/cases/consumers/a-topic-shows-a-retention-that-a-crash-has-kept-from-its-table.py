# needs: kafka
# takes: 90
"""A topic's setting is honoured, and a crashed writer's change lands whole or not at all (P3, P4, B5).

A node first stores `retention.ms` in the topic, and then gives the table its rule. Each expiry mends a rule that differs, but a table without a rule has no expiry.
So if the node dies between the two steps, the topic shows its retention for ever, and no record expires. A tool that compares settings before it sends them never tries again.
The store is paused for a second only to hit that moment.

With CONTROL=1 the node is not killed."""
import contextlib
import os

import harness
from _kafka_clients import producer, send, settings
from _record_ledger_wire import Wire
from confluent_kafka.admin import AdminClient, ConfigResource, NewTopic
from harness import Cluster, expect, wait_until


def case():
    c = Cluster("--nodes 3")
    admin = AdminClient(settings(c, log_level=0))
    admin.create_topics([NewTopic("clicks", 1)])["clicks"].result(30)
    table = c.call("GET", "/v1/topics/clicks").ok().json()["table"]
    send(producer(c, log_level=0), "clicks", ["one", "two"])

    wire = Wire(c, c.nodes[0], timeout=1)
    c.pause("store")
    with contextlib.suppress(TimeoutError):
        wire.configure("clicks", "retention.ms", "1000")
    if not os.environ.get("CONTROL"):
        c.kill(c.nodes[0])
        c.start(c.nodes[0])
    c.resume("store")
    assert c.await_ready()

    def retention():
        return next(iter(admin.describe_configs([ConfigResource("topic", "clicks")]).values())).result(30)["retention.ms"].value
    settled = wait_until(lambda: not c.rows(table) or retention() != "1000", 75, 2)
    expect(settled, f"the topic has shown retention.ms={retention()} for 75 s, but its table has the rule {c.call('GET', f'/v1/tables/{table}').json().get('retention')}, and all {len(c.rows(table))} records")


harness.main(case)
