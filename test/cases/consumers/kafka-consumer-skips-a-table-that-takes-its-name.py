# needs: kafka
"""A consumer that is up to date skips all the rows of the table that takes over its topic, if any row of that table has ever expired.

docs/reference/kafka.md: when a table takes a name that another has had, or a topic moves, a consumer at its old position "reads that table from its first row".
It gets OFFSET_OUT_OF_RANGE instead, though it has never fallen behind, and by default goes to the end."""
import datetime

from _kafka_clients import consumer, ids, producer, send, take
from harness import Cluster, expect, main, wait_until


def ago(days):
    return (datetime.datetime.now(datetime.UTC) - datetime.timedelta(days=days)).isoformat()


def hand_over(cluster, topic, expired):
    """Returns what a consumer with default settings gets of the new table's 100 rows."""
    new, writer = f"{topic}_new", producer(cluster)
    for name in (topic, new):
        cluster.create(name, id="long", at="timestamptz")
    send(writer, new, [{"id": -1, "at": ago(10)}] * expired + [{"id": n, "at": ago(0)} for n in range(100)])
    cluster.call("PATCH", f"/v1/tables/{new}", {"retention": {"column": "at", "keep": "7d"}}).ok()
    assert wait_until(lambda: len(cluster.rows(new)) == 100, 90)

    reader = consumer(cluster, topic)
    reader.subscribe([topic])
    assert wait_until(lambda: send(writer, topic, [{"id": -2}]) and take(reader, 1, 1)[0], 30)
    take(reader, 99, 1)
    cluster.call("PUT", f"/v1/topics/{topic}", {"table": new}).ok()
    return ids(take(reader, 100, 20)[0])


def case():
    cluster = Cluster("--nodes 1", epoch_length="250ms")
    assert hand_over(cluster, "control", 0) == list(range(100))
    got = hand_over(cluster, "scans", 1)
    expect(got == list(range(100)), f"after its topic moved, the consumer got {len(got)} of the new table's 100 rows")


main(case)
