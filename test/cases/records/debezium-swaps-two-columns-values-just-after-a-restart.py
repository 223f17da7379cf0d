# needs: kafka
# fails: the swapped columns have each other's values
"""docs/kafka.md: Debezium keeps a keyed table equal to its source. The source swaps two columns' names while Connect is down.
Only the order of the fields shows that, and a node compares it only with the same producer's earlier events."""
from _outside_records import Topic, with_schema
from harness import Cluster, expect, main


def creation(lsn, **row):
    payload = {"before": None, "after": row, "op": "c", "source": {"connector": "postgresql", "ts_ms": 1799000000000 + lsn, "lsn": lsn, "txId": lsn}}
    return with_schema(payload, **dict.fromkeys(row, "int64"))


def case():
    to = Topic(Cluster("--nodes 1"), "id:long:required a:long b:long --key id", "--envelope debezium")
    assert not to.send(creation(10, id=1, a=1, b=2))
    to.send(creation(20, id=2, b=1, a=2))  # It may wait.
    expect(all(row["a"] == 1 for row in to.rows()), f"the swapped columns have each other's values: {to.rows()}")


main(case)
