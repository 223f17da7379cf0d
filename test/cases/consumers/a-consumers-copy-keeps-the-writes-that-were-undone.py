# needs: kafka
"""docs/guarantees.md: "A copy that is built from all the changes is right, or its reader gets an error." A Kafka consumer keeps a copy of the parcels by the rules of
docs/tables.md. A bad deploy gives one parcel a later time and invents another, and is undone as that page says. A mended table took the name, and the consumer went on in
that table with no error. It was never told that the invented parcel had gone, and it skipped the mended row and the next real scan as older than the bad one.
The copy may become right, or the consumer may get an error. The control has no bad deploy, and no undo."""
import json

from _copies import Consumer
from _user_common import CONTROL, create_parcels, scan, undo
from harness import Cluster, expect, main, wait_until


def copy_of(changes):
    rows = {}
    for change in changes:
        if change.get("_turntable_deleted"):
            rows.pop(change["parcel"], None)
        elif change["parcel"] not in rows or change["at"] >= rows[change["parcel"]]["at"]:
            rows[change["parcel"]] = change
    return {parcel: row["status"] for parcel, row in sorted(rows.items())}


def case():
    c = Cluster("--nodes 1")
    create_parcels(c)
    good = c.append("parcels", [scan("P1", 1, "collected"), scan("P2", 1, "collected")]).ok().json()["version"]
    if not CONTROL:
        c.append("parcels", [scan("P1", 20, "garbage"), scan("P9", 20, "garbage")], token=c.new_token("york", "append")).ok()
    consumer = Consumer(c, "parcels").to_the_end()
    assert not consumer.error and copy_of(consumer.changes()) == copy_of(c.rows("parcels"))
    if not CONTROL:
        assert not undo(c, good)
    c.append("parcels", [scan("P1", 2, "delivered"), scan("P2", 2, "delivered")]).ok()
    shown = copy_of(c.rows("parcels"))
    assert shown == {"P1": "delivered", "P2": "delivered"}
    wait_until(lambda: copy_of(consumer.changes()) == shown or consumer.error, 20)
    print([json.loads(value) for _, value in consumer.records], consumer.error)
    copy = copy_of(consumer.changes())
    expect(copy == shown or consumer.error, f"the table has {shown}, and the consumer's copy has {copy}, with no error")


main(case)
