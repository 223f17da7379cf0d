# needs: kafka
"""docs/reference/kafka.md: a truncate removes exactly the rows that came before it. A settled table keeps only its last 64 truncates.
A dead Connect's row from before the first of 65 lands after all of them, and must not stay. The control has 64. A partition's own truncate is refused."""
from _outside_records import Topic
from harness import Cluster, expect, main, wait_until


def event(op, n, table="scans", row=None):
    return {"before": None, "after": row, "source": {"ts_ms": 1799000000000 + n, "lsn": 1000 + n, "txId": n, "table": table}, "op": op}


def ids_after(c, count):
    to = Topic(c, "id:long:required --key id", "--envelope debezium --source-table scans")
    dead = to.producer()
    assert not to.send(event("c", 0, row={"id": 0}), by=dead) and to.refusal(event("t", 2, "scans_0"))
    truncates = [event("t", 2 + n) for n in range(count)]
    assert not to.send(*truncates[:32])
    assert wait_until(lambda: any(version["kind"] == "settle" for version in c.versions(to.name)), 60)
    assert not to.send(*truncates[32:])
    to.refusal(event("c", 1, row={"id": 1}), key=b"1", by=dead)  # It may lose instead.
    return [row["id"] for row in to.rows()]


def case():
    c = Cluster("--nodes 1", epoch_length="1s")
    assert not ids_after(c, 64)
    left = ids_after(c, 65)
    expect(not left, f"65 truncates left the rows {left}")


main(case)
