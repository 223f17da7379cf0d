# needs: kafka
# takes: 65
"""After a table has taken another's name, "a partition starts at 0 until a record from after that has expired. So the former table's consumers go on with the
rows that are left" (docs/reference/kafka.md). That fails if the table was built under a name that had been used before, as from the second day of a daily swap.
Its offsets are high enough already, so the rename leaves no mark of its arrival. The group is out of range, and skips every row. All settings are the defaults."""
import json

import harness
from _record_kafka import ago, consume, expire, settings
from confluent_kafka import Consumer, Producer, TopicPartition
from harness import Cluster, expect


def swap(c, live, staging, used_before):
    def build(name, rows):
        c.create(name, id="long", at="timestamptz")
        producer = Producer(settings(c))
        for row in rows:
            producer.produce(name, json.dumps(row), partition=0)
        assert producer.flush(30) == 0 and len(c.rows(name)) == len(rows)

    # Yesterday's table. The only difference is the name under which it was built.
    build(first := staging if used_before else f"{staging}_0", [{"id": 1, "at": ago()}])
    c.call("PATCH", f"/v1/tables/{first}", {"name": live}).ok()
    group = Consumer(settings(c) | {"group.id": live})
    group.commit(offsets=[TopicPartition(live, 0, group.get_watermark_offsets(TopicPartition(live, 0), 20)[1])], asynchronous=False)
    group.close()

    build(staging, [{"id": 2, "at": ago(40)}, {"id": 3, "at": ago()}])
    expire(c, staging)
    c.call("DELETE", f"/v1/tables/{live}").ok()
    c.call("PATCH", f"/v1/tables/{staging}", {"name": live}).ok()
    producer = Producer(settings(c))
    for id in 4, 5:
        producer.produce(live, json.dumps({"id": id, "at": ago()}), partition=0)
    assert producer.flush(30) == 0 and [row["id"] for row in c.rows(live)] == [3, 4, 5]
    return [row["id"] for row in consume(c, live, 5)]


def case():
    c = Cluster("--nodes 1")
    control = swap(c, "vans", "vans_next", used_before=False)
    assert control == [3, 4, 5], f"the control got {control}"
    got = swap(c, "scans", "scans_next", used_before=True)
    expect(got == [3, 4, 5], f"after the swap the group got the rows {got}, although the table has 3, 4 and 5")


harness.main(case)
