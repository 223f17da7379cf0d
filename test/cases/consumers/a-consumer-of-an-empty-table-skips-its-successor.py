# needs: kafka
# takes: 60
"""After a table has taken another's name, "a partition starts at 0 until a record from after that has expired. So the former table's consumers go on with the
rows that are left" (docs/reference/kafka.md). That failed if the former table never had a row, as one that was made so that consumers could start.
A running member was out of range, and skipped every row. All settings are the defaults."""
import json

import harness
from _record_kafka import ago, consume, expire, settings
from confluent_kafka import Producer
from harness import Cluster, expect


def swap(c, live, had_a_row):
    def produce(name, *rows):
        producer = Producer(settings(c))
        for id, days in rows:
            producer.produce(name, json.dumps({"id": id, "at": ago(days)}), partition=0)
        assert producer.flush(30) == 0

    def take_name():
        c.call("DELETE", f"/v1/tables/{live}").ok()
        c.call("PATCH", f"/v1/tables/{live}_next", {"name": live}).ok()
        produce(live, (4, 0), (5, 0))

    for name in live, f"{live}_next":
        c.create(name, id="long", at="timestamptz")
    produce(live, *[(1, 0)] * had_a_row)
    produce(f"{live}_next", (2, 40), (3, 0))
    expire(c, f"{live}_next")
    return [row["id"] for row in consume(c, live, 12, take_name)]


def case():
    c = Cluster("--nodes 1")
    control = swap(c, "vans", had_a_row=True)
    assert control == [3, 4, 5], f"the control got {control}"
    got = swap(c, "scans", had_a_row=False)
    expect(got == [3, 4, 5], f"after the swap the group got the rows {got}, although the table has 3, 4 and 5")


harness.main(case)
