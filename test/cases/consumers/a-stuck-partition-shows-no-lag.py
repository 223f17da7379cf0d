# needs: kafka
"""docs/reference/kafka.md: "A partition's lag is its number of rows from the committed offset on", or an estimate of that. A librdkafka group on a keyed table
is stuck in one partition, which has 50,000 unread rows. Once the others have had 65,536 more rows, the group's lag is exactly 0, so an alert clears.
22ea3aea showed a lag. The control is the same group before those later rows."""
import json

from _kafka_clients import consumer, take
from confluent_kafka import TopicPartition
from harness import Cluster, expect, main


def case():
    c = Cluster("--nodes 1")
    c.call("PUT", "/v1/tables/vans", {"columns": [{"name": "id", "type": "long", "required": True}], "key": ["id"]}).ok()
    c.append("vans", [{"id": n} for n in range(200)]).ok()
    member = consumer(c, auto_offset_reset="earliest")
    member.subscribe(["vans"])
    van_in = {m.partition(): json.loads(m.value())["id"] for m in take(member, 200, 30)[0]}
    member.pause([TopicPartition("vans", 0)])

    def lag_after(partition, rows):
        for _ in range(rows // 1000):
            c.append("vans", [{"id": van_in[partition]}] * 1000).ok()
        if partition != 0:
            assert len(take(member, rows, 60)[0]) == rows
            member.commit(asynchronous=False)
        return c.call("GET", "/v1/consumers").ok().json()["groups"][0]["lag_rows"]

    lag_after(1, 70_000)
    assert lag_after(0, 50_000) > 25_000
    lag = lag_after(1, 70_000)
    expect(lag > 0, f"the group has 50,000 rows yet to read, and its lag is {lag}")


main(case)
