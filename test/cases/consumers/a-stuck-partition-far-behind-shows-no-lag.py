# needs: kafka
"""docs/reference/kafka.md: a partition's lag is 0 only if it has no rows left to read. A group on a keyed table is stuck in one partition, which has 1,000 unread rows.
Once the others have had over four million more, the lag is estimated from samples, and those miss the unread rows."""
import json

from _kafka_clients import consumer, take
from confluent_kafka import TopicPartition
from harness import Cluster, expect, main


def case() -> None:
    c = Cluster("--nodes 1")
    c.call("PUT", "/v1/tables/vans", {"columns": [{"name": "id", "type": "long", "required": True}], "key": ["id"]}).ok()
    c.append("vans", [{"id": n} for n in range(200)]).ok()
    reader = consumer(c)
    reader.assign([TopicPartition("vans", partition, 0) for partition in (0, 1)])
    van_in = {}
    while len(van_in) < 2:
        van_in |= {m.partition(): json.loads(m.value())["id"] for m in take(reader, 1, 30)[0]}
    reader.unassign()

    def write(partition: int, rows: int) -> None:
        c.append("vans", (json.dumps({"id": van_in[partition]}) + "\n") * rows, timeout=120).ok()

    write(1, 100_000)
    write(0, 1000)
    for _ in range(42):
        write(1, 100_000)
    reader.commit(offsets=[TopicPartition("vans", 0, 200), TopicPartition("vans", 1, 4_301_200)], asynchronous=False)
    lags = [position["lag_rows"] for position in c.call("GET", "/v1/consumers", timeout=90).ok().json()["groups"][0]["positions"]]
    expect(lags[0] > 0 and lags[1] == 0, f"one partition has 1,000 rows yet to read and the other none, and their lags are {lags}")


main(case)
