# needs: kafka
# fails: the table has \{\}, and the copy \{1: 5\}
"""Y18 and Y5. In a table with newest_by, a producer's tombstone is a removal with its key's greatest newest_by so far. Readers get it with a null
there, so they can only tell that value from the key's earlier rows. But once the key's next row is deleted or expires, consumers and `after` leave out
all its earlier rows, and still send the tombstone. A reader that is some seconds behind can't know what that keeps out. Its copy takes a late row
that the table does not have. This reader has got every change since the table was empty.

With CONTROL=1 the producer sends a removal with its newest_by in place of the tombstone."""
import json
import os

from _copies import keyed, produce
from _kafka_clients import consumer, take
from confluent_kafka import TopicPartition
from harness import Cluster, expect, main


def copy_of(records: list) -> dict:
    """Follows docs/tables.md, "Keeping a copy". A tombstone with the header turntable-cause is not remembered."""
    rows, removed = {}, {}
    for m in records:
        change = json.loads(m.value())
        key, newest = change["id"], max(rows.get(change["id"], -1), removed.get(change["id"], -1))
        if change["at"] is None:
            if "turntable-cause" not in dict(m.headers() or ()):
                removed[key] = newest
            rows.pop(key, None)
        elif change["at"] >= newest and change.get("_turntable_deleted"):
            removed[key] = change["at"]
            rows.pop(key, None)
        elif change["at"] >= newest:
            rows[key] = change["at"]
    return rows


def case() -> None:
    c = Cluster("--nodes 1")
    keyed(c, "parcels", "at:long:required", flags="--newest-by at")
    c.cli("topic", "set", "parcels", "parcels", "--keys", "text").check_returncode()

    def send(value: dict | None) -> None:
        assert produce(c, "parcels", ("1", value and json.dumps({"id": 1, **value})))

    send({"at": 10})
    send({"at": 10, "_turntable_deleted": True} if os.environ.get("CONTROL") else None)
    send({"at": 20})
    c.call("DELETE", "/v1/tables/parcels/rows?where=id.eq.1").ok()
    send({"at": 5})

    client = consumer(c, auto_offset_reset="error")
    client.assign([TopicPartition("parcels", partition, 0) for partition in range(16)])
    records, errors = take(client, 100, 5)
    shown, copy = {row["id"]: row["at"] for row in c.rows("parcels")}, copy_of(records)
    expect(errors or copy == shown, f"the table has {shown}, and the copy {copy}, from the changes {[m.value().decode() for m in records]}")


main(case)
