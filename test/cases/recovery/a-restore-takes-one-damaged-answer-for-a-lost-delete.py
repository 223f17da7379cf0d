"""With sound stores a restore brings back every acknowledged write and delete (O12). Damaged bytes are fetched three times in all (docs/reference/internals.md).

A restore reads each part of the version log once. If one bit of that answer is flipped on its way from a store that gives no checksum, it reports a loss that
is none. An operator who has given --accept-loss, for that or for anything else, then loses a delete and all that came after it.

With CONTROL=1 no bit is flipped."""
import os
import time

import harness
from _core_damage import ForeignStore
from _durability_parts import keys, lose_catalog, must, start, tool
from harness import Cluster, expect


def case():
    c = Cluster("--nodes 1")
    store = ForeignStore(c)
    c.create("scans")
    c.append("scans", [{"id": 1}, {"id": 2}]).ok()
    c.call("DELETE", "/v1/tables/scans/rows?where=id.eq.1").ok()
    logged = keys(c, "stamps/")[-1]
    c.append("scans", [{"id": 3}]).ok()
    c.kill(*c.nodes)
    failed_at = time.strftime("%Y-%m-%dT%H:%M:%SZ", time.gmtime())
    lose_catalog(c)
    if not os.environ.get("CONTROL"):
        store.flip_once(logged)
    must(tool(c, "restore", "--failed-at", failed_at, "--accept-loss", store=store.url))
    start(c)
    ids = [row["id"] for row in c.rows("scans")]
    expect(ids == [2, 3], f"after one damaged answer for {store.flipped} the table has the rows {ids}, and not [2, 3], although every object is sound")


harness.main(case)
