# needs: kafka
# fails: both were acknowledged, and the row is stale
"""docs/kafka.md: Debezium keeps a keyed table equal to its source. A second Connect with an earlier place is started by mistake, and is stopped
while it repeats the first one's events. The first one goes on from its own place, so nobody sends the later change again."""
from _outside_records import Topic
from harness import Cluster, expect, main


def creation(lsn, key, state):
    return {"before": None, "after": {"id": key, "state": state}, "op": "c", "source": {"connector": "postgresql", "ts_ms": 1799000000000 + lsn, "lsn": lsn, "txId": lsn}}


def case():
    to = Topic(Cluster("--nodes 1"), "id:long:required state:string --key id", "--envelope debezium")
    new = creation(10, 1, "new")
    assert not to.send(new, creation(20, 1, "paid") | {"op": "u", "before": new["after"]})
    refused = to.send(new) or to.send(creation(30, 2, "new"))
    expect(refused or {"id": 1, "state": "paid"} in to.rows(), f"both were acknowledged, and the row is stale: {to.rows()}")


main(case)
