# needs: kafka
# takes: 45
"""After a table has taken a topic from another, "a partition starts at 0 until a record from after that has expired" (docs/reference/kafka.md).
That must hold even if the former table never had a row, and has been dropped."""
import json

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

    def move():
        c.call("DELETE", "/v1/tables/scans").ok()
        c.call("PUT", "/v1/topics/live", {"table": "scans_next"}).ok()
        produce("live", (4, 0), (5, 0))

    for name in "scans", "scans_next":
        c.create(name, id="long", at="timestamptz")
    c.call("PUT", "/v1/topics/live", {"table": "scans"}).ok()
    produce("scans_next", (2, 40), (3, 0))
    expire(c, "scans_next")
    got = [row["id"] for row in consume(c, "live", 12, move)]
    expect(got == [3, 4, 5], f"after the move the group got the rows {got}, although the table has 3, 4 and 5")


main(case)
