# needs: kafka
"""P144 and P147: a keyed table's followers and consumers get every change. A delete by a filter reaches neither, so their copies keep its keys
for ever, with no error. A node may send removals, give the reader an error, or refuse the delete.
The control, which is played first, removes a key by a row with `_turntable_deleted`."""
from _copies import Consumer, keyed, ok_or_refused, wrong_keys
from harness import Cluster, expect, main


def case():
    c = Cluster("--nodes 1")
    keyed(c, "parcels", "state:string")
    c.append("parcels", [{"id": n, "state": "lost" if n > 3 else "found"} for n in range(1, 6)]).ok()
    reader = Consumer(c, "parcels").to_the_end()
    c.append("parcels", [{"id": 1, "_turntable_deleted": True}]).ok()
    assert not wrong_keys(c, "parcels", reader) and not reader.error, reader.error
    if not ok_or_refused(c.call("DELETE", "/v1/tables/parcels/rows?where=state.eq.lost")):
        expect(len(c.rows("parcels")) == 4, "a delete that was refused has removed rows")
    c.append("parcels", [{"id": 6, "state": "found"}]).ok()
    kept = wrong_keys(c, "parcels", reader)
    expect(not kept, f"after 15 s the consumer's copy still has the deleted keys {kept}")


main(case)
