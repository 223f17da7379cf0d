# takes: 60
"""docs/tables.md: a keyed table "remembers the removal, so an older row that arrives late does not bring the key back".
docs/recovery.md: if the store has lost objects, `restore` "names each loss". docs/reference/restore.md lists what a lost manifest costs.

The store loses a keyed table's manifest. The object with the digests of its removed keys is sound. `restore --accept-loss` speaks only of
the history, and leaves the digests out. Older rows then bring all removed keys back. CONTROL=1 loses nothing."""
import os
import re

from _durability_parts import keys, lose, must, restore_anyway, start, stop
from _operator_parts import remove_half
from harness import Cluster, expect, main, wait_until


def case():
    c = Cluster("--nodes 1", epoch_length="250ms", erase_within="30s")
    digests = remove_half(c, "parcels")
    erased = lambda: c.call("GET", "/v1/tables/parcels/rows?version=1").status == 410
    assert wait_until(lambda: erased() and len(keys(c, "tables/1/manifests/")) == len(keys(c, "tables/1/data/")) == 1, 90, 0.5)
    stop(c)
    if not os.environ.get("CONTROL"):
        lose(c, *keys(c, "tables/1/manifests/"))
    said = must(restore_anyway(c, "--overwrite")).said
    assert digests in keys(c, "tables/1/removed/")
    start(c)
    assert len(c.rows("parcels")) == 500
    c.append("parcels", [{"id": n, "at": 2} for n in range(500)]).ok()
    back = len(c.rows("parcels")) - 500
    expect(not back and re.search("keys? .*removed|removed keys?|removals", said), f"older rows have brought {back} removed keys back, and the restore said only: {said}")


main(case)
