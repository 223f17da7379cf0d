# needs: kafka
# takes: 170
"""A group goes on from the last commit that was confirmed before its member was given the partition, while all nodes are killed and paused.
The consumers work like the mixed history's. The case also counts what that history's judge would flag: records below a commit that was made after the assignment."""
import collections
import random
import threading
import time

from _ingest_kafka import brokers
from confluent_kafka import Consumer, KafkaException, TopicPartition
from harness import Cluster, expect, main


def case():
    cluster = Cluster("--nodes 3 --catalog-members 3 --turns shared --store-latency 25ms --catalog-latency 5ms --peer-latency 1ms")
    cluster.create("plain", id="long")
    until, seen, forgotten = time.time() + 150, collections.Counter(), []

    def write():
        while time.time() < until:
            cluster.append("plain", [{"id": 1}], node=random.randrange(3), timeout=2)
            time.sleep(0.05)

    def consume(group):
        member = Consumer({"bootstrap.servers": ",".join(brokers(cluster)), "security.protocol": "SASL_PLAINTEXT", "sasl.mechanism": "PLAIN", "sasl.username": "any",
                           "sasl.password": cluster.token, "group.id": group, "auto.offset.reset": "earliest", "enable.auto.commit": False,
                           "session.timeout.ms": 6000, "heartbeat.interval.ms": 1000, "topic.metadata.refresh.interval.ms": 3000, "log_level": 0})
        positions, confirmed, at_assignment, flagged = {}, {}, {}, set()

        def assigned(*_):
            seen["assignments"] += 1
            at_assignment.update(confirmed)
            flagged.clear()

        member.subscribe(["plain"], on_assign=assigned)
        while time.time() < until:
            for one in [one for one in member.consume(5000, 0.2) if not one.error()]:
                partition, offset = one.partition(), one.offset()
                if offset < at_assignment.get(partition, 0):
                    forgotten.append((group, partition, offset, at_assignment[partition]))
                elif offset < confirmed.get(partition, 0) and not flagged:
                    flagged.add(partition)
                    seen["below a commit made after the assignment"] += 1
                positions[partition] = offset + 1
            if positions and random.random() < 0.2:
                try:
                    done = member.commit(offsets=[TopicPartition("plain", *one) for one in positions.items()], asynchronous=False)
                    confirmed.update({one.partition: one.offset for one in done if not one.error})
                    seen["commits"] += 1
                except KafkaException:
                    pass

    threads = [threading.Thread(target=write, daemon=True) for _ in range(3)] + [threading.Thread(target=consume, args=(f"g{n}",), daemon=True) for n in range(24)]
    for thread in threads:
        thread.start()
    while time.time() < until - 28:
        time.sleep(16)
        cluster.kill(*cluster.nodes)
        time.sleep(1.5)
        cluster.start(*cluster.nodes)
        time.sleep(1.2)
        cluster.pause("node-2")
        time.sleep(0.5)
        cluster.kill("store")
        time.sleep(2.2 + 2 * random.random())
        cluster.resume("node-2")
        cluster.start("store")
    for thread in threads:
        thread.join(60)
    assert seen["assignments"] > 24 and seen["commits"] > 100, seen
    print(dict(seen))
    expect(not forgotten, f"{len(forgotten)} records came from below a commit that was confirmed before the assignment, such as {forgotten[:3]}")


main(case)
