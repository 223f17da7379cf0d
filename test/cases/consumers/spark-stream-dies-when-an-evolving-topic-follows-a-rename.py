# needs: readers kafka
# takes: 60
"""An evolving topic's ends rise when its table is renamed, and fall back when the topic follows it. Spark's stream stalls, and dies after two minutes.

docs/reference/kafka.md: "leading a topic to its table's new name" changes no offset, and "A partition ends after its own last record".
While no table has the name, ListOffsets gives every partition the whole table's end. A drop and an undrop do the same."""
import time

from _ingest_kafka import batch
from _kafka_spark import session, stream
from _kafka_wire import Wire
from harness import Cluster, expect, main, wait_until


def rename(cluster, spark, name, before):
    """Returns the ends of a partition without records, and the error of a stream that was up to date."""
    topic, wire, got, ends = f"depot.{name}.v1", Wire(cluster), [], []
    cluster.create(name)
    cluster.call("PUT", f"/v1/topics/{topic}", {"table": name, "evolve": True}).ok()
    assert not before or wire.deliver(topic, batch([{"id": n} for n in range(before)])) == 0
    query = stream(cluster, spark, topic, got)
    assert wait_until(lambda: len(got) == before and query.lastProgress, 60)
    for words in ["describe", name], ["rename", name, f"{name}_new"], ["topic", "set", topic, f"{name}_new", "--evolve"]:
        assert (done := cluster.cli(*words)).returncode == 0, done.stderr
        code, _, end = wire.offsets(topic, -1, [7])[7]
        ends += [] if code else [end]
        time.sleep(2)
    assert wire.deliver(topic, batch([{"id": 100}])) == 0
    wait_until(lambda: len(got) == before + 1 or not query.isActive, 30)
    error = None if len(got) == before + 1 else str(query.exception() or f"it has {len(got)} records after 30 s")[:400]
    query.stop()
    return ends, error


def case():
    cluster = Cluster("--nodes 1")
    spark = session(cluster)
    ends, error = rename(cluster, spark, "control", 0)
    assert ends == sorted(ends) and not error, (ends, error)
    ends, error = rename(cluster, spark, "scans", 100)
    expect(ends == sorted(ends), f"a quiet partition's end fell when its topic followed the rename: {ends}. The stream: {error}")
    expect(not error, f"the stream ended: {error}")


main(case)
