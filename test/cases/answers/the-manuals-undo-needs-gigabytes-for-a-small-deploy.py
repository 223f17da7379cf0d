"""docs/tables.md, "Undoing writes in a keyed table", filtered the changes with `grep -vxFf bad.ndjson`. That takes about 20 KB of memory for each bad row, so 2 GB
for the 100,000 rows here, and its time grows faster than the rows. If grep dies, the later commands go on, and the mended table lacks every good change since.
No command of the page should need 500 MB for a file of 20 MB. The control has 1,000 bad rows."""
import resource
import time

from _user_common import CONTROL, create_parcels, scan, undo
from harness import Cluster, expect, main

BAD = 1_000 if CONTROL else 100_000


def case():
    c = Cluster("--nodes 1")
    create_parcels(c)
    good, york = c.append("parcels", [scan("P1", 1, "collected")]).ok().json()["version"], c.new_token("york", "append")
    for first in range(0, BAD, 1_000):
        c.append("parcels", [scan(f"P{i:09}", 20, "held at the depot, since the address could not be found") for i in range(first, first + 1_000)], token=york).ok()
    c.append("parcels", [scan("P1", 2, "delivered")]).ok()
    began = time.monotonic()
    assert not undo(c, good)
    assert [row["status"] for row in c.rows("parcels")] == ["delivered"]
    megabytes = resource.getrusage(resource.RUSAGE_CHILDREN).ru_maxrss // 1024
    expect(megabytes < 500, f"undoing {BAD} rows took {time.monotonic() - began:.0f} s, and one of its commands {megabytes} MB")


main(case)
