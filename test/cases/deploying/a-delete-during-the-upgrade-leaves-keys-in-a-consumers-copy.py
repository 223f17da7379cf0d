# needs: kafka
# fails: the consumer's copy still has the deleted keys \[1\]
"""docs/tables.md: no key leaves a keyed table without a change that says so. A delete before format 7 has no tombstones, and a Kafka consumer that has its key
gets no error either. The control is a consumer that starts after the delete, which must get the right copy and no error. It needs test/upgrade/build-release."""
import harness
from _copies import Consumer, keyed, ok_or_refused, wrong_keys
from _known_builds import THIS, build, restart
from harness import Cluster, expect, main


def case() -> None:
    build("4b71e2c3")
    c = Cluster("--nodes 1")
    harness.BINARY = THIS
    keyed(c, "parcels", "state:string")
    c.append("parcels", [{"id": n, "state": "found"} for n in (1, 2, 3)]).ok()
    assert restart(c, c.nodes[0], THIS)
    earlier = Consumer(c, "parcels").to_the_end()
    assert len(earlier.changes()) == 3 and not earlier.error, earlier.error
    if not ok_or_refused(c.call("DELETE", "/v1/tables/parcels/rows?where=id.eq.1")):
        expect(len(c.rows("parcels")) == 3, "a delete that was refused has removed rows")
    c.append("parcels", [{"id": 4, "state": "found"}]).ok()

    later = Consumer(c, "parcels").to_the_end()
    expect(not wrong_keys(c, "parcels", later) and not later.error, f"a consumer that began after the delete has {later.changes()}, and the error {later.error}")
    kept = wrong_keys(c, "parcels", earlier)
    expect(not kept, f"after 15 s the consumer's copy still has the deleted keys {kept}")


main(case)
