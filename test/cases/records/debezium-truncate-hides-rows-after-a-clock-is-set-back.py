# needs: kafka
"""docs/reference/kafka.md: a truncate from Postgres "removes exactly the rows that came before it there". The source's clock is set back by a minute.
After a truncate, that minute's inserts were acknowledged and never showed. Before one, the earlier rows stayed."""
from _outside_records import Topic
from harness import Cluster, expect, main


def ids_after(c, seconds):
    """Plays an insert, a truncate and another insert at these times."""
    topic = Topic(c, "id:long:required --key id", "--envelope debezium")
    for n, (op, second) in enumerate(zip("ctc", seconds, strict=True), 1):
        source = {"ts_ms": 1799000000000 + 1000 * second, "lsn": 1000 + n, "txId": n}
        assert not topic.send({"before": None, "after": {"id": n} if op == "c" else None, "source": source, "op": op})
    return [row["id"] for row in topic.rows()]


def case():
    c = Cluster("--nodes 1")
    assert ids_after(c, [61, 62, 63]) == [3]
    got = ids_after(c, [61, 62, 3]), ids_after(c, [61, 2, 3])
    expect(got == ([3], [3]), f"Postgres has [3], but with the clock set back after and before the truncate, the table has {got}")


main(case)
