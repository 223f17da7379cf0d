# needs: kafka
"""docs/guarantees.md: restarting a node may cost time, but never a right answer. docs/kafka.md: Debezium keeps a keyed table equal to its source.
A snapshot reads the partition feb, then the parent (jan's rows, then feb's), then jan: Debezium's order of tables varies. The node restarts while the parent's
copy of jan arrives. Its next batch has no twins yet, so the node stops looking, and the parent's copy of feb gets no second origin.
A truncate of feb then leaves its rows. Every twin had landed long before. The control has no restart."""
from _outside_records import Topic
from harness import Cluster, expect, main

JAN, FEB = [1, 2, 3, 4], [11, 12, 13, 14]


def event(op, table, n, row=None):
    return {"before": None, "after": row, "source": {"ts_ms": 1799000000000 + n, "lsn": 1000 + n, "txId": n, "schema": "public", "table": table}, "op": op}


def ids_after(c, restarts):
    to = Topic(c, "id:long:required --key id", "--envelope debezium")

    def snapshot(table, ids):
        assert not to.send(*(event("r", table, 1, {"id": n}) for n in ids))

    snapshot("scans_feb", FEB)
    snapshot("scans", JAN[:2])
    if restarts:
        c.kill(*c.nodes)
        c.start(*c.nodes)
        assert c.await_ready()
    snapshot("scans", JAN[2:])
    snapshot("scans", FEB)
    snapshot("scans_jan", JAN)
    assert not to.send(event("t", "scans_feb", 2)) and not to.rejects()
    return sorted(row["id"] for row in to.rows())


def case():
    c = Cluster("--nodes 1")
    assert ids_after(c, False) == JAN
    left = ids_after(c, True)
    expect(left == JAN, f"after the truncate of the partition with {FEB}, the table has {left}")


main(case)
