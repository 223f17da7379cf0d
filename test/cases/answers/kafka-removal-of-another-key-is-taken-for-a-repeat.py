"""docs/reference/kafka.md: a batch gets INVALID_RECORD if "its sequence numbers were used for other records". Promise 1.
A batch's digest leaves out keys and headers, and a tombstone is nothing but its key. So a tombstone for another key, under numbers that were used,
is acknowledged and dropped, and the key stays in the table. The control is a batch with another value, which is refused."""
from _ingest_kafka import Connection
from _known_kafka import batch
from harness import Cluster, expect, main

WHEN = 1_700_000_000_000


def case():
    cluster = Cluster("--nodes 1")
    cluster.call("PUT", "/v1/tables/t", {"columns": [{"name": "id", "type": "long", "required": True}], "key": ["id"]}).ok()
    link = Connection(cluster)
    control, producer = link.new_id(), link.new_id()
    assert link.deliver("t", batch([(None, {"id": 1}, []), (None, {"id": 2}, [])], control, 0, 0, WHEN)) == 0
    assert link.deliver("t", batch([(None, {"id": 3}, []), (None, {"id": 4}, [])], control, 0, 0, WHEN)) == 87
    assert link.deliver("t", batch([(b'{"id":1}', None, [])], producer, 0, 0, WHEN)) == 0
    code = link.deliver("t", batch([(b'{"id":2}', None, [])], producer, 0, 0, WHEN))
    left = [row["id"] for row in cluster.rows("t")]
    expect(code != 0 or not left, f"the tombstones of the keys 1 and 2 were both acknowledged, but the table has {left}")


main(case)
