# needs: kafka
"""After a table has taken a name or a topic from another, "a partition starts at 0 until a record from after that has expired. So the former table's consumers
go on with the rows that are left" (docs/reference/kafka.md). That fails if the topic is first led to a name that no table has had, and a table with retention
is then renamed to that name. Neither step marks the arrival, so the group is out of range and skips every row. All settings are the defaults."""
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


def commit_the_end(c, topic):
    group = Consumer(settings(c) | {"group.id": topic})
    group.commit(offsets=[TopicPartition(topic, 0, group.get_watermark_offsets(TopicPartition(topic, 0), 20)[1])], asynchronous=False)
    group.close()


def in_order(steps, topic_first):
    for step in steps if topic_first else steps[::-1]:
        step().ok()


def give_a_table_its_topics_name(c, topic, topic_first):
    """The topic leads to a table of another name. The topic is deleted, and the table renamed to the topic's name."""
    table = f"{topic}_v2"
    c.create(table, id="long", at="timestamptz")
    c.call("PUT", f"/v1/topics/{topic}", {"table": table}).ok()
    produce(c, topic, (1, 40), (2, 0))
    commit_the_end(c, topic)
    expire(c, table)
    produce(c, topic, (3, 0))
    in_order([lambda: c.call("DELETE", f"/v1/topics/{topic}"), lambda: c.call("PATCH", f"/v1/tables/{table}", {"name": topic})], topic_first)
    produce(c, topic, (4, 0), (5, 0))
    assert [row["id"] for row in c.rows(topic)] == [2, 3, 4, 5]
    return [row["id"] for row in consume(c, topic, last=5) if row["id"] > 2]


def move_an_evolving_topic(c, topic, topic_first):
    """The topic moves to a new name, which a table that was built beside it takes."""
    old, staged, new = (f"{topic}_{end}" for end in ("v1", "staged", "v2"))
    for table in old, staged:
        c.create(table, id="long", at="timestamptz")
    c.call("PUT", f"/v1/topics/{topic}", {"table": old, "evolve": True}).ok()
    produce(c, topic, (1, 0))
    commit_the_end(c, topic)
    produce(c, staged, (2, 40), (3, 0))
    expire(c, staged)
    in_order([lambda: c.call("PUT", f"/v1/topics/{topic}", {"table": new, "evolve": True}), lambda: c.call("PATCH", f"/v1/tables/{staged}", {"name": new})], topic_first)
    produce(c, topic, (4, 0), (5, 0))
    assert [row["id"] for row in c.rows(new)] == [3, 4, 5]
    return [row["id"] for row in consume(c, topic, last=5)]


def case():
    c = Cluster("--nodes 1")
    plays = [(play, topic_first) for topic_first in (False, True) for play in (give_a_table_its_topics_name, move_an_evolving_topic)]
    with ThreadPoolExecutor(4) as pool:
        got = list(pool.map(lambda n: plays[n][0](c, f"scans{n}", plays[n][1]), range(4)))
    assert got[:2] == [[3, 4, 5]] * 2, f"with the rename first, the groups got {got[:2]}"
    expect(got[2:] == [[3, 4, 5]] * 2, f"of the unread rows 3, 4 and 5, a group got {got[2]} after its topic's deletion, and another {got[3]} after its topic's move")


harness.main(case)
