# takes: 170
"""docs/reference/iceberg.md: "`--erase-within` holds for published snapshots too."
docs/reference/tables.md: after a change of settings, "past epochs count at the length that they had, and rows that were removed before it are due one period after it."

A row is deleted from a published table and from a plain one, which is the control. Later the operator gives the cluster longer epochs, as docs/operating.md
advises for long queries, and leaves the deadline alone. With CONTROL=1 the nodes restart with the same length."""
import os
import time

from _durability_parts import await_checkpoint, keys, s3, start, stop
from _removal_common import delete
from harness import Cluster, expect, main, wait_until

DEADLINE, VALUE = 100, "Zebedee-Quill"
BEFORE, AFTER = "100ms", "700ms"


def case():
    c = Cluster("--nodes 1", epoch_length=BEFORE, erase_within=f"{DEADLINE}s")

    def holders(table_id):
        return [key for key in keys(c, f"tables/{table_id}/") if VALUE.encode() in s3(c, "GET", f"/turntable/{key}")[1]]

    for table in "published", "plain":
        c.create(table)
        c.append(table, [{"id": 1, "val": "Ann"}, {"id": 2, "val": VALUE}]).ok()
        await_checkpoint(c, table)
    c.call("PATCH", "/v1/tables/published", {"publish": {"every": "2s", "keep": "30d"}}).ok()
    assert wait_until(lambda: keys(c, "tables/1/iceberg/metadata/"), 20) and holders(1) and holders(2)
    for table in "published", "plain":
        delete(c, table, "id.eq.2").ok()
    deleted = time.monotonic()
    time.sleep(0.62 * DEADLINE)
    stop(c)
    start(c, BEFORE if os.environ.get("CONTROL") else AFTER)
    wait_until(lambda: not holders(1), deleted + 1.3 * DEADLINE - time.monotonic(), 2)
    assert not holders(2)
    left, passed = holders(1), time.monotonic() - deleted
    expect(not left, f"after a change of the epochs' length, a published table's deleted value is still in {left} after {passed:.0f} s. The deadline is {DEADLINE} s")
    return f"holds: erased after {passed:.0f} s"


main(case)
