# needs: kafka
# takes: 50
"""After a table has taken a topic from another, "a partition starts at 0 until a record from after that has expired. So the former table's consumers go on with the
rows that are left" (docs/reference/kafka.md). That fails if the topic leads to no table for a moment: its definition is deleted, and the next table is then renamed to
the topic's name. A running member is out of range, and skips every row, even those produced afterwards. The control takes the same two steps in the other order.
It also fails for an evolving topic whose table has yet to be made, and for a topic that comes back from an empty table which has been dropped. All settings are the defaults."""
import json
from concurrent.futures import ThreadPoolExecutor

from _record_kafka import ago, consume, expire, settings
from confluent_kafka import Producer
from harness import Cluster, expect, main


def case():
    c = Cluster("--nodes 1")

    def produce(name, *rows):
        producer = Producer(settings(c))
        for id, days in rows:
            producer.produce(name, json.dumps({"id": id, "at": ago(days)}), partition=0)
        assert producer.flush(30) == 0

    def play(topic, before, steps):
        """TOPIC_new has lost its row 2 to retention, and still has 3. The steps bring it to the topic, which then gets 4 and 5."""
        old, new = f"{topic}_old", f"{topic}_new"
        calls = {
            "lead to old": ("PUT", f"/v1/topics/{topic}", {"table": old}),
            "lead to new": ("PUT", f"/v1/topics/{topic}", {"table": new}),
            "evolve": ("PUT", f"/v1/topics/{topic}", {"table": topic, "evolve": True}),
            "delete the topic": ("DELETE", f"/v1/topics/{topic}"),
            "drop old": ("DELETE", f"/v1/tables/{old}"),
            "rename new": ("PATCH", f"/v1/tables/{new}", {"name": topic}),
        }
        for name in old, new:
            c.create(name, id="long", at="timestamptz")
        produce(new, (2, 40), (3, 0))
        expire(c, new)
        c.call(*calls[before]).ok()
        if before == "lead to old":
            produce(topic, (1, 0))

        def meanwhile():
            for step in steps:
                c.call(*calls[step]).ok()
            produce(topic, (4, 0), (5, 0))
        return [row["id"] for row in consume(c, topic, 12, meanwhile, last=5)]

    plays = {
        "control": ("lead to old", ["rename new", "delete the topic"]),
        "deleted": ("lead to old", ["delete the topic", "rename new"]),
        "unmade": ("evolve", ["rename new"]),
        "unmade_and_moved": ("evolve", ["lead to new"]),
        "back": ("lead to new", ["lead to old", "drop old", "lead to new"]),
    }
    with ThreadPoolExecutor(len(plays)) as pool:
        got = dict(zip(plays, pool.map(lambda topic: play(topic, *plays[topic]), plays)))
    assert got.pop("control") == [3, 4, 5]
    wrong = {topic: ids for topic, ids in got.items() if not {4, 5} <= set(ids) or topic != "back" and ids != [3, 4, 5]}
    expect(not wrong, f"each table has the rows 3, 4 and 5, but the groups got {wrong}")


main(case)
