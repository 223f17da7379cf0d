# needs: kafka
"""A group that has read and committed every record is shown as behind, for as long as its partitions get nothing new.

docs/reference/kafka.md: "A partition's lag is its number of rows from the committed offset on", and is an estimate only if the group is far behind or inside a batch.
The count goes by the history. So it includes rows that were deleted, and gives each partition a sixteenth of a keyed table's rows, whichever has them."""
from _kafka_clients import consumer, producer, send, take
from harness import Cluster, expect, main


def lag_after_reading(cluster, topic, count):
    reader = consumer(cluster, topic, auto_offset_reset="earliest")
    reader.subscribe([topic])
    assert len(take(reader, count, 30)[0]) == count and take(reader, 1, 2) == ([], [])
    reader.commit(asynchronous=False)
    reader.close()
    return next(g["lag_rows"] for g in cluster.call("GET", "/v1/consumers").ok().json()["groups"] if g["name"] == topic)


def case():
    cluster = Cluster("--nodes 1")
    for topic in ("control", "scans"):
        cluster.create(topic)
        send(producer(cluster), topic, [{"id": n} for n in range(100)])
    assert lag_after_reading(cluster, "control", 100) == 0
    cluster.call("DELETE", "/v1/tables/scans/rows?where=id.ge.10").ok()
    cluster.call("PUT", "/v1/tables/parcels", {"columns": [{"name": "id", "type": "long", "required": True}], "key": ["id"]}).ok()
    cluster.append("parcels", [{"id": n} for n in range(200)]).ok()
    for _ in range(100):
        cluster.append("parcels", [{"id": 1}]).ok()
    deleted, keyed = lag_after_reading(cluster, "scans", 10), lag_after_reading(cluster, "parcels", 300)
    expect(deleted == keyed == 0, f"with nothing left to read, the lag is {deleted} rows after a delete, and {keyed} in a keyed table")


main(case)
