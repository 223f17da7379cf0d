# takes: 70
"""docs/second-region.md: what a delete, a retention rule, a dropped column or a dropped table erases is gone from the copy within --erase-within, and the copy does not grow with its garbage.

The objects are compressed, so the case goes by their names: no object that could have held a value may be left."""
import time

from _durability_parts import add_part, await_checkpoint, ids, write
from _regions import (
    add_mirror,
    await_copy_of,
    cli,
    fail_over,
    gauge,
    listing,
    lose_the_region,
)
from harness import Cluster, expect, main, wait_until

DEADLINE, METRICS, TABLES = 40, 9150, ["deleted", "expiring", "narrowed", "dropped"]


def case() -> None:
    c = Cluster("--nodes 1", epoch_length="250ms", erase_within=f"{DEADLINE}s")
    copy = add_part(c, "copy", "store", 9100)
    add_mirror(c, "mirror", copy, "--metrics-listen", f"127.0.0.1:{METRICS}")
    for table in TABLES:
        c.create(table, id="long", val="string", at="timestamptz")
    c.create("busy")
    for table in TABLES:
        c.append(table, [{"id": 1, "val": "secret", "at": "2001-01-01T00:00:00Z"}, {"id": 2, "val": "other", "at": "2999-01-01T00:00:00Z"}]).ok()
    for table in TABLES:
        await_checkpoint(c, table)
    await_copy_of(c, time.time())
    tainted = {key for key in listing(c, "copy") if key.endswith((".bundle", ".parquet"))}
    assert len([key for key in tainted if key.startswith("tables/")]) == len(TABLES), tainted

    c.call("DELETE", "/v1/tables/deleted/rows?where=id.eq.1").ok()
    cli(c, "retain", "expiring", "--column", "at", "--keep", "1d", "--yes")
    c.call("DELETE", "/v1/tables/narrowed/columns/val").ok()
    c.call("DELETE", "/v1/tables/dropped").ok()
    assert wait_until(lambda: ids(c, "expiring") == [2], 30)
    end, written = time.monotonic() + DEADLINE, 0
    while (left := tainted & set(listing(c, "copy"))) and time.monotonic() < end:
        written += 1
        write(c, "busy", written)
        time.sleep(0.1)
    in_first = set(listing(c, "store"))
    expect(not left - in_first, f"after the deadline the copy still has {sorted(left)}")
    assert not left, "the first region has missed its own deadline"
    expect(not [key for key in listing(c, "copy") if key.startswith("tables/4/")], "the copy keeps objects of an erased table")
    expect(wait_until(lambda: len([key for key in listing(c, "copy") if key.startswith("mirror-cuts/")]) <= 4, 60), f"the idle copy keeps garbage: {list(listing(c, 'copy'))}")
    expect(wait_until(lambda: gauge(METRICS, "turntable_mirror_erasure_overdue") == 0 == gauge(METRICS, "turntable_mirror_lag_seconds"), 30), "the metrics of a sound mirror alert")

    c.pause("copy")
    write(c, "busy", 0)
    expect(wait_until(lambda: gauge(METRICS, "turntable_mirror_erasure_overdue") == 1, DEADLINE), "no alert says that erasure can't reach the copy")
    expect((gauge(METRICS, "turntable_mirror_lag_seconds") or 0) > 3, "the lag does not show that the copy lacks a write")
    c.resume("copy")
    await_copy_of(c, time.time())
    lose_the_region(c)
    fail_over(c, copy)
    expect([ids(c, table) for table in TABLES] == [[2], [2], [1, 2], None], f"the promoted tables have {[ids(c, table) for table in TABLES]}")
    expect(sorted(ids(c, "busy")) == list(range(written + 1)), "the promoted cluster lacks writes")
    expect(wait_until(lambda: not [key for key in listing(c, "copy") if key.startswith("mirror-cuts/") or "-mirror-" in key], DEADLINE), "the promoted cluster keeps the mirror's bundles")


main(case)
