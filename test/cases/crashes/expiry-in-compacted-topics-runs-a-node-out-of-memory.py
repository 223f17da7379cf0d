# needs: kafka
# takes: 90
"""No input crashes a node, and a node stays within its memory.
Eight topics with cleanup.policy=compact,delete have 64 partitions and 500,000 keys each, and then get a retention.ms.
Each expiry fills a file of tombstones for every partition side by side, eight expiries run at once, and no budget counts any of that.
A node of 1 GiB passes 2 GiB and is killed, as its container would be. Started again, it begins the same work. The control's topics have one partition."""
import os
import time

from _hostile_parts import MemoryLimit
from _kafka_clients import producer, settings
from confluent_kafka.admin import (
    AdminClient,
    AlterConfigOpType,
    ConfigEntry,
    ConfigResource,
    NewTopic,
)
from harness import Cluster, expect, main, wait_until

TOPICS, KEYS, KEY_BYTES, PARTITIONS = [f"windows-{n}" for n in range(8)], 500_000, 64, 1 if os.environ.get("CONTROL") else 64


def case():
    c = Cluster("--nodes 1", memory="1GiB", epoch_length="2s")
    node, admin, client = c.nodes[0], AdminClient(settings(c)), producer(c, linger_ms=100, queue_buffering_max_messages=KEYS)
    for made in admin.create_topics([NewTopic(name, PARTITIONS, 1, config={"cleanup.policy": "compact,delete"}) for name in TOPICS]).values():
        made.result(30)
    tables = [c.call("GET", f"/v1/topics/{name}").ok().json()["table"] for name in TOPICS]
    for name in TOPICS:
        for _ in range(5):
            keys = os.urandom(KEY_BYTES * KEYS // 5)
            for at in range(0, len(keys), KEY_BYTES):
                client.produce(name, b"v", keys[at:at + KEY_BYTES])
            assert client.flush(60) == 0
    time.sleep(15)
    print("before the rule, the node took", c.peak_mib(node), "MiB")

    def expired():
        replies = [c.call("GET", f"/v1/tables/{table}/rows?limit=1&columns=kafka_partition", timeout=2) for table in tables]
        return all(reply.status == 200 and not reply.text for reply in replies)

    limit, rule = MemoryLimit(c, node), ConfigEntry("retention.ms", "5000", incremental_operation=AlterConfigOpType.SET)
    for changed in admin.incremental_alter_configs([ConfigResource("topic", name, incremental_configs=[rule]) for name in TOPICS]).values():
        changed.result(30)
    deaths = 0
    while deaths < 3 and wait_until(lambda: not c.is_running(node) or expired(), 60, 2) and not c.is_running(node):
        deaths += 1
        c.start(node)
        limit.peaks[node] = 0
    expect(not deaths, f"a node of 1 GiB passed 2 GiB and was killed {deaths} times in a row, with no client at work")
    expect(expired(), "the records did not expire")
    print("peak", limit.peaks[node], "MiB")
    expect(limit.peaks[node] < 1300, f"a node of 1,024 MiB took {limit.peaks[node]} MiB")


main(case)
