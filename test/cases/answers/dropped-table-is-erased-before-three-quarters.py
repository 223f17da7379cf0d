# takes: 45
""""You can bring the table back for three quarters of the nodes' `--erase-within`" (docs/tables.md). "Nothing is erased early" (docs/reference/tables.md).

`--erase-within` is 120 epochs, which is the least that is allowed, and an hour with epochs of the default length. A table is dropped.
After 70% of that time it can't be brought back, since it was erased after little more than half. No part fails."""
import time

from harness import Cluster, expect, main

WITHIN = 60


def undrop(cluster, table, dropped, share):
    time.sleep(max(0, dropped + share * WITHIN - time.monotonic()))
    reply = cluster.call("POST", f"/v1/tables/{table}/undrop", {})
    assert time.monotonic() < dropped + 0.75 * WITHIN, "the undrop came too late"
    return reply.status == 200 and [row["id"] for row in cluster.rows(table)] == [1]


def case():
    cluster = Cluster("--nodes 1", epoch_length="500ms", erase_within=f"{WITHIN}s")
    dropped = time.monotonic()
    for table in ("control", "scans"):
        cluster.create(table)
        cluster.append(table, [{"id": 1}]).ok()
        cluster.call("DELETE", f"/v1/tables/{table}").ok()
    assert undrop(cluster, "control", dropped, 0.45)
    expect(undrop(cluster, "scans", dropped, 0.7), f"the table could not be brought back {0.7 * WITHIN:.0f} s after its drop, though {0.75 * WITHIN:.0f} s are promised")


main(case)
