"""Only "a version, an `after` or a follower that needs" an erased row gets 410. A keyed table's changes between two versions get it if any LATER row has been
erased, although all their own rows are still shown. Short epochs only bring the erasure on."""
import harness
from harness import Cluster, expect, wait_until


def case():
    c = Cluster("--nodes 1", epoch_length="250ms", erase_within="30s")
    c.call("PUT", "/v1/tables/parcels", {"columns": [{"name": "k", "type": "long", "required": True}], "key": ["k"]}).ok()
    first = c.append("parcels", [{"k": 1}]).ok().json()["version"]
    second = c.append("parcels", [{"k": 2}]).ok().json()["version"]
    stretch = lambda: c.call("GET", f"/v1/tables/parcels/rows?after=0&version={first}")
    c.append("parcels", [{"k": 2}]).ok()
    assert [row["k"] for row in stretch().ok().lines()] == [1], "the control"
    assert wait_until(lambda: c.call("GET", f"/v1/tables/parcels/rows?version={second}").status == 410, 90)
    assert c.rows("parcels", f"?version={first}") == [{"k": 1}]
    expect((reply := stretch()).status == 200, f"the changes up to version {first} are all there, but got {reply.text}")


harness.main(case)
