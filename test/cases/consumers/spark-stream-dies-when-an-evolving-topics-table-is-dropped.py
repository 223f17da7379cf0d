# needs: readers kafka
# takes: 60
"""While an evolving topic's table is dropped, its partitions' ends fall back to 0. That ends a stream of Spark's, which takes it for lost data.

docs/reference/kafka.md: when a new table takes a name, "offsets jump past all that were given out", and a consumer at its old position reads the new table.
docs/kafka.md: with --evolve "the first batch creates the table, even if you have dropped it". Until then, ListOffsets answers as if the topic had never had a record."""
import time

from _ingest_kafka import batch
from _kafka_spark import session, stream
from _kafka_wire import Wire
from harness import Cluster, expect, main, wait_until


def replace(cluster, spark, topic, creates):
    """Returns the error of a stream, if it has ended, after its table was dropped. The next record comes three seconds later."""
    cluster.create(topic)
    cluster.call("PUT", f"/v1/topics/{topic}", {"table": topic, "evolve": True}).ok()
    wire, got = Wire(cluster), []
    assert wire.deliver(topic, batch([{"id": n} for n in range(100)])) == 0
    query = stream(cluster, spark, topic, got)
    assert wait_until(lambda: len(got) == 100, 90)
    cluster.call("DELETE", f"/v1/tables/{topic}").ok()
    if creates:
        cluster.create(topic)
    print(topic, "ends at (code, time, offset)", wire.offsets(topic, -1, [0])[0])
    time.sleep(3)
    assert wire.deliver(topic, batch([{"id": 100}])) == 0
    wait_until(lambda: len(got) == 101 or not query.isActive, 60)
    error = None if len(got) == 101 else str(query.exception())[:400]
    query.stop()
    return error


def case():
    cluster = Cluster("--nodes 1")
    spark = session(cluster)
    error = replace(cluster, spark, "control", True)
    assert not error, error
    error = replace(cluster, spark, "scans", False)
    expect(not error, f"the stream ended: {error}")


main(case)
