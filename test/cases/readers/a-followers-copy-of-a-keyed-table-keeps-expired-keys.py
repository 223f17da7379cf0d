"""P144 and P147: a keyed table's followers and consumers get every change. An expiry reaches neither, so their copies keep its keys
for ever, with no error. A node may send removals, give the reader an error, or refuse the rule.
The control, which is played first, removes a key by a row with `_turntable_deleted`."""
from _copies import Follower, keyed, ok_or_refused, wrong_keys
from _removal_common import ago
from harness import Cluster, expect, main, wait_until


def case():
    c = Cluster("--nodes 1", epoch_length="1s")
    keyed(c, "parcels", "state:string", "at:timestamptz")
    c.append("parcels", [{"id": n, "state": "found", "at": ago(100 * 86400 if n > 3 else 0)} for n in range(1, 6)]).ok()
    reader = Follower(c, "parcels")
    assert not wrong_keys(c, "parcels", reader)
    c.append("parcels", [{"id": 1, "_turntable_deleted": True}]).ok()
    assert not wrong_keys(c, "parcels", reader) and not reader.error
    if ok_or_refused(c.call("PATCH", "/v1/tables/parcels", {"retention": {"column": "at", "keep": "90d"}})):
        assert wait_until(lambda: len(c.rows("parcels")) == 2, 120), "nothing has expired"
    c.append("parcels", [{"id": 6, "state": "found", "at": ago(0)}]).ok()
    kept = wrong_keys(c, "parcels", reader)
    expect(not kept, f"after 15 s the follower's copy still has the expired keys {kept}")


main(case)
