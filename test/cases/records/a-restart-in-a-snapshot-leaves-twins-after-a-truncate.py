# needs: kafka
"""docs/guarantees.md: restarting a node may cost time, but never a right answer. docs/kafka.md: Debezium keeps a keyed table equal to its source.
A snapshot reads the partition feb, then the parent, then jan, and the node restarts meanwhile. A truncate of feb then left its rows, and would now take jan's.
So the partitions' events must be refused, with or without the restart, and the parent's truncate must take all rows."""
from _outside_records import Topic
from harness import Cluster, expect, main

JAN, FEB = [1, 2, 3, 4], [11, 12, 13, 14]


def event(op, table, n, row=None):
    return {"before": None, "after": row, "source": {"ts_ms": 1799000000000 + n, "lsn": 1000 + n, "txId": n, "schema": "public", "table": table}, "op": op}


def ids_after(c, restarts):
    to = Topic(c, "id:long:required --key id", "--envelope debezium --source-table public.scans")

    def snapshot(table, ids):
        errors = to.send(*(event("r", table, 1, {"id": n}) for n in ids))
        expect(len(errors) == (0 if table == "scans" else len(ids)), f"the rows of {table} got {errors}")

    snapshot("scans_feb", FEB)
    snapshot("scans", JAN[:2])
    if restarts:
        c.kill(*c.nodes)
        c.start(*c.nodes)
        assert c.await_ready()
    snapshot("scans", JAN[2:])
    snapshot("scans", FEB)
    snapshot("scans_jan", JAN)
    expect(to.refusal(event("t", "scans_feb", 2)) and len(to.rows()) == len(JAN + FEB), f"the truncate of a partition has left {to.rows()}")
    assert not to.send(event("t", "scans", 3)) and not to.rejects()
    return sorted(row["id"] for row in to.rows())


def case():
    c = Cluster("--nodes 1")
    assert not ids_after(c, False)
    left = ids_after(c, True)
    expect(not left, f"after the truncate of the parent, the table has {left}")


main(case)
