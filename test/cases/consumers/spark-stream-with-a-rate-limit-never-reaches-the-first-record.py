# needs: readers kafka
# takes: 90
"""A new stream of Spark's with maxOffsetsPerTrigger gets no record from a table whose name an erased table has had.

docs/reference/kafka.md: a consumer "reads that table from its first row". ListOffsets says that the partitions start at 0, though no record is below 2^32 times the epoch.
Spark takes that many offsets in steps of its limit, each an empty batch. The short deadline only compresses time."""
import time

from _ingest_kafka import batch
from _kafka_spark import session, stream
from _kafka_wire import Wire
from harness import Cluster, expect, main, wait_until


def read(cluster, spark, topic):
    wire, got = Wire(cluster), []
    assert wire.deliver(topic, batch([{"id": n} for n in range(100)])) == 0
    query = stream(cluster, spark, topic, got, maxOffsetsPerTrigger="100000")
    wait_until(lambda: len(got) == 100, 40)
    print(topic, "from", wire.offsets(topic, -2, [0])[0][2], "to", wire.offsets(topic, -1, [0])[0][2], query.exception(), query.lastProgress and query.lastProgress["sources"][0]["endOffset"])
    query.stop()
    return len(got)


def case():
    cluster = Cluster("--nodes 1", epoch_length="100ms", erase_within="12s")
    cluster.create("control")
    cluster.create("scans")
    cluster.call("DELETE", "/v1/tables/scans").ok()
    spark = session(cluster)
    assert read(cluster, spark, "control") == 100
    assert wait_until(lambda: not cluster.call("GET", "/v1/tables?dropped=true").ok().json()["tables"], 60)
    time.sleep(5)
    cluster.create("scans")
    got = read(cluster, spark, "scans")
    expect(got == 100, f"a new stream got {got} of the table's 100 rows in 40 s")


main(case)
