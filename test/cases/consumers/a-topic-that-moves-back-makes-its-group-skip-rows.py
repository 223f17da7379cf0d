# needs: kafka
"""When a topic moves, a consumer at its old position "reads that table from its first row", and "a partition starts at 0 until a record from after that has
expired" (docs/reference/kafka.md). That fails if the topic moves back to its table from a name that has no table by then: an empty one that was dropped,
or a misspelt one with `evolve`. The offsets have jumped, but nothing marks the arrival. So if retention has ever expired a row of the partition,
a group that was up to date is out of range, and skips its unread rows. All settings are the defaults."""
import json
from concurrent.futures import ThreadPoolExecutor

import harness
from _record_kafka import ago, consume, expire, settings
from confluent_kafka import Consumer, Producer, TopicPartition
from harness import Cluster, expect


def produce(c, topic, *rows):
    producer = Producer(settings(c))
    for id, days in rows:
        producer.produce(topic, json.dumps({"id": id, "at": ago(days)}), partition=0)
    assert producer.flush(30) == 0


def move_and_return(c, table, detour):
    topic, other = f"depot-{table}", f"{table}_next"
    lead = lambda name, **more: c.call("PUT", f"/v1/topics/{topic}", {"table": name, **more}).ok()
    c.create(table, id="long", at="timestamptz")
    lead(table)
    produce(c, topic, (1, 40), (2, 0))
    group = Consumer(settings(c) | {"group.id": topic})
    group.commit(offsets=[TopicPartition(topic, 0, group.get_watermark_offsets(TopicPartition(topic, 0), 20)[1])], asynchronous=False)
    group.close()
    expire(c, table)
    produce(c, topic, (3, 0))

    if detour != "misspelt":
        c.create(other, id="long", at="timestamptz")
    lead(other, evolve=detour == "misspelt")
    if detour == "dropped":
        c.call("DELETE", f"/v1/tables/{other}").ok()
    lead(table)

    produce(c, topic, (4, 0), (5, 0))
    assert [row["id"] for row in c.rows(table)] == [2, 3, 4, 5]
    return [row["id"] for row in consume(c, topic, last=5) if row["id"] > 2]


def case():
    c = Cluster("--nodes 1")
    with ThreadPoolExecutor(3) as pool:
        control, dropped, misspelt = pool.map(move_and_return, [c] * 3, ("vans", "scans", "parcels"), ("kept", "dropped", "misspelt"))
    assert control == [3, 4, 5], f"with the other table still there, the group got {control}"
    expect(dropped == misspelt == [3, 4, 5], f"of the unread rows 3, 4 and 5, a group got {dropped} after a dropped table, and another {misspelt} after a misspelt name")


harness.main(case)
