# needs: kafka
"""docs/reference/kafka.md: a truncate from Postgres "removes exactly the rows that came before it there". If the source's clock has been set back
to before a snapshot, that snapshot's rows stay. They look like those of a later blocking snapshot that have overtaken the truncate."""
from _outside_records import Topic
from harness import Cluster, expect, main


def ids_after(c, truncated_at):
    topic = Topic(c, "id:long:required --key id", "--envelope debezium")
    for n, op, row, second in (1, "r", {"id": 1}, 61), (2, "t", None, truncated_at):
        assert not topic.send({"before": None, "after": row, "source": {"ts_ms": 1799000000000 + 1000 * second, "lsn": 1000 + n, "txId": n}, "op": op})
    return [row["id"] for row in topic.rows()]


def case():
    c = Cluster("--nodes 1")
    assert not ids_after(c, 62)
    left = ids_after(c, 2)
    expect(not left, f"the truncate has left the snapshot's rows {left}")


main(case)
