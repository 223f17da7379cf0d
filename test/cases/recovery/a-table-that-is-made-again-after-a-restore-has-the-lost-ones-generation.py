"""W10, O18, R12: the generation "differs between tables of one name", and a reader that resumes in a table which may have lost versions gets 409.

The store's disk is lost with the catalog, and the operator goes on from a copy of the store, as docs/recovery.md says. A table was made after that copy, so it is made again.
It gets the lost table's id and generation. A reader resumes with 200 and passes over acknowledged rows, and a delete by version that was meant for the lost table takes other rows.
A promotion skips 100 ids for this very reason, and `restore` skips none. With CONTROL=1 the copy is taken after the table's creation."""
import os
import time

from _durability_parts import (
    await_store,
    copy_disk,
    ids,
    lose_catalog,
    must,
    restore_anyway,
    start,
    swap_disk,
    write,
)
from harness import GENERATION, Cluster, expect, main


def case() -> None:
    c = Cluster("--nodes 1")
    c.create("depots")
    write(c, "depots", 0)
    if os.environ.get("CONTROL"):
        c.create("scans")
    time.sleep(3)
    copy_disk(c, "store", "nightly")
    c.create("scans")
    write(c, "scans", 1, 2, 3, 4, 5)
    read = c.call("GET", "/v1/tables/scans/rows").ok()
    version, former = read.headers["Turntable-Version"], {GENERATION: read.headers[GENERATION]}
    time.sleep(12)
    failed = time.strftime("%Y-%m-%dT%H:%M:%SZ", time.gmtime())
    c.kill(*c.nodes)
    swap_disk(c, "store", "lost", "nightly")
    assert await_store(c)
    lose_catalog(c)

    must(restore_anyway(c, "--failed-at", failed))
    start(c)
    c.create("scans")
    write(c, "scans", *range(100, 110))
    resumed = c.call("GET", f"/v1/tables/scans/rows?after={version}", headers=former)
    missed = sorted(set(range(100, 110)) - {row["id"] for row in resumed.lines()}) if resumed.status == 200 else []
    deleted = c.call("DELETE", "/v1/tables/scans/rows?where=_turntable_version.eq.3", headers=former)
    taken = sorted(set(range(100, 110)) - set(ids(c, "scans")))
    expect(not missed and not taken, f"with the lost table's generation {former[GENERATION]}, a reader gets {resumed.status} and never the acknowledged rows {missed}, "
                                     f"and a delete of the lost version 3 gets {deleted.status} and takes {taken}")


main(case)
