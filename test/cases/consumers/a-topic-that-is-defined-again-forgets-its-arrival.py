# needs: kafka
"""After a topic has moved to another table, "a partition starts at 0 until a record from after that has expired. So the former table's consumers go on with
the rows that are left" (docs/reference/kafka.md). Deleting the topic and defining it again as it was is to change no offset, but it ends that protection.
A group that has not yet read the partition since the move is then out of range, and skips every row. All settings are the defaults."""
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


def move(c, name, defines_again):
    topic, old, new = f"depot-{name}", f"{name}_v1", f"{name}_v2"
    for table in old, new:
        c.create(table, id="long", at="timestamptz")
    c.call("PUT", f"/v1/topics/{topic}", {"table": old}).ok()
    produce(c, topic, (1, 0))
    group = Consumer(settings(c) | {"group.id": topic})
    group.commit(offsets=[TopicPartition(topic, 0, group.get_watermark_offsets(TopicPartition(topic, 0), 20)[1])], asynchronous=False)
    group.close()
    produce(c, new, (2, 40), (3, 0))
    expire(c, new)
    c.call("PUT", f"/v1/topics/{topic}", {"table": new}).ok()
    if defines_again:
        c.call("DELETE", f"/v1/topics/{topic}").ok()
        c.call("PUT", f"/v1/topics/{topic}", {"table": new}).ok()
    produce(c, topic, (4, 0), (5, 0))
    assert [row["id"] for row in c.rows(new)] == [3, 4, 5]
    return [row["id"] for row in consume(c, topic, last=5)]


def case():
    c = Cluster("--nodes 1")
    with ThreadPoolExecutor(2) as pool:
        control, got = pool.map(move, (c, c), ("vans", "scans"), (False, True))
    assert control == [3, 4, 5], f"the control got {control}"
    expect(got == [3, 4, 5], f"after the topic was defined again the group got the rows {got}, although the table has 3, 4 and 5")


harness.main(case)
