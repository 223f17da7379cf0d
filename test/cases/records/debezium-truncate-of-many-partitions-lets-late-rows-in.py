# needs: kafka
"""docs/reference/kafka.md: a truncate from Postgres "removes exactly the rows that came before it there, whichever partition is ahead".
One TRUNCATE of a partitioned table is an event for each partition, and a settled table keeps only the last 64. An earlier row of the first partition
that lands after those then stays. 143dcc3b removed it. The control has 64 partitions."""
from _outside_records import Topic
from harness import Cluster, expect, main, wait_until


def event(op, n, day, row=None):
    return {"before": None, "after": row, "source": {"ts_ms": 1799000000000 + n, "lsn": 1000 + n, "txId": n, "table": f"scans_{day}"}, "op": op}


def ids_after(c, partitions):
    to = Topic(c, "id:long:required --key id", "--envelope debezium")
    truncates = [event("t", 2, day) for day in range(partitions)]
    assert not to.send(*truncates[:32])
    assert wait_until(lambda: any(version["kind"] == "settle" for version in c.versions(to.name)), 60)
    assert not to.send(*truncates[32:])
    assert not to.send(event("c", 1, 0, {"id": 1}), key=b"1") and not to.rejects()
    return [row["id"] for row in to.rows()]


def case():
    c = Cluster("--nodes 1", epoch_length="1s")
    assert not ids_after(c, 64)
    left = ids_after(c, 65)
    expect(not left, f"a truncate of 65 partitions left the rows {left}")


main(case)
