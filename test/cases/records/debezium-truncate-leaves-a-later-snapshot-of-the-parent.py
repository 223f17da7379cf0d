# needs: kafka
"""docs/reference/kafka.md: a truncate removes exactly the rows that came before it. A blocking or an incremental snapshot of a partitioned table gave its rows the parent's name,
and truncates had the partitions' names, so those rows stayed. Under the topic's one name they must go. An event under another name must be refused, and a truncate then removes nothing."""
from _outside_records import Topic
from harness import Cluster, expect, main


def outcome(c, truncated_as, lsn):
    """A row is inserted, and read by a snapshot. Returns whether the truncate is refused, and the ids that are left."""
    topic = Topic(c, "id:long:required --key id", "--envelope debezium --source-table orders")
    refused = []
    for n, op, table, position in (1, "c", "orders", 2000), (2, "r", "orders", lsn), (3, "t", truncated_as, 1 << 30):
        source = {"ts_ms": 1799000000000 + 60_000 * n, "lsn": position, "txId": n, "table": table}
        refused += topic.refusal({"before": None, "after": None if op == "t" else {"id": 1}, "source": source, "op": op})
    return bool(refused), [row["id"] for row in topic.rows()]


def case():
    c = Cluster("--nodes 1")
    for kind, lsn in {"blocking": 1000, "incremental": None}.items():
        whole, part = outcome(c, "orders", lsn), outcome(c, "orders_0", lsn)
        expect((whole, part) == ((False, []), (True, [1])), f"after a {kind} snapshot, the table's truncate gave {whole}, and a partition's {part}")


main(case)
