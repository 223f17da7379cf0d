# needs: kafka
# fails: the truncate of the partition has left \{'blocking': \[1\], 'incremental': \[1\]\}
"""docs/reference/kafka.md: a truncate from Postgres "removes exactly the rows that came before it there". A blocking or an incremental snapshot of a
partitioned table gives its rows the parent's name, and truncates have the partitions' names. So those rows stay.
The control has the same events after a table was renamed and another took its name. There the row must stay."""
from _outside_records import Topic
from harness import Cluster, expect, main


def ids_after(c, streamed_as, read_as, lsn):
    """A row is inserted under one name and read under another. Then the first name is truncated."""
    topic = Topic(c, "id:long:required --key id", "--envelope debezium")
    for n, op, table, position in (1, "c", streamed_as, 2000), (2, "r", read_as, lsn), (3, "t", streamed_as, 1 << 30):
        source = {"ts_ms": 1799000000000 + 60_000 * n, "lsn": position, "txId": n, "table": table}
        assert not topic.send({"before": None, "after": None if op == "t" else {"id": 1}, "source": source, "op": op})
    return [row["id"] for row in topic.rows()]


def case():
    c, kinds = Cluster("--nodes 1"), {"blocking": 1000, "incremental": None}
    left = {kind: ids_after(c, "orders_0", "orders", lsn) for kind, lsn in kinds.items()}
    kept = {kind: ids_after(c, "orders_now", "orders_2026", lsn) for kind, lsn in kinds.items()}
    assert all(kept.values()), f"the truncate of another table has left {kept}"
    expect(not any(left.values()), f"the truncate of the partition has left {left}")


main(case)
