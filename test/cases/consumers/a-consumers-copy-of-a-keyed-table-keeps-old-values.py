# needs: kafka
"""Rule 9: a reader gets the right rows or an error. A keyed table's keys are written through Kafka and then over HTTP. A key's two changes
are then in different partitions, so a consumer that applies them as they come often ends with the older one.
A node may refuse the second kind of write, or the consumer. The control, which is played first, writes both changes through Kafka."""
import json

from _copies import Consumer, keyed, ok_or_refused, produce, wrong_keys
from harness import Cluster, expect, main


def case():
    c = Cluster("--nodes 1")
    rows = lambda state: [{"id": n, "state": state} for n in range(100)]
    records = lambda state: [(json.dumps({"id": row["id"]}), json.dumps(row)) for row in rows(state)]
    for table in "control", "parcels":
        keyed(c, table, "state:string")
        assert len(produce(c, table, *records("old"))) == 100
    assert len(produce(c, "control", *records("new"))) == 100
    control = Consumer(c, "control").to_the_end()
    assert not wrong_keys(c, "control", control) and not control.error, control.error
    ok_or_refused(c.append("parcels", rows("new")))
    stale = wrong_keys(c, "parcels", Consumer(c, "parcels").to_the_end(), 3)
    expect(not stale, f"{len(stale)} of 100 keys are stale in the consumer's copy, with no error")


main(case)
