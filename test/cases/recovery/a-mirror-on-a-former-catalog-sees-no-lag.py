# takes: 35
"""docs/second-region.md: every write that was acknowledged before resend_from is in the copy, and the lag is the age of the oldest that it may lack.

The cluster moves to another catalog, and the old one is left running. So is the mirror, which finds nothing new there, and takes that for an idle cluster."""
import time

from _durability_parts import add_part, must, set_flag, start, stop, tool, write
from _regions import (
    add_mirror,
    await_copy_of,
    gauge,
    head,
    lose_the_region,
    promote,
    seconds,
)
from harness import Cluster, expect, main, wait_until

METRICS = 9150


def case() -> None:
    c = Cluster("--nodes 1", epoch_length="1s")
    copy, moved = add_part(c, "copy", "store", 9100), add_part(c, "next", "catalog", 9120)
    c.create("scans")
    write(c, "scans", 1)
    add_mirror(c, "mirror", copy, "--interval", "500ms", "--metrics-listen", f"127.0.0.1:{METRICS}")
    await_copy_of(c, time.time())
    stop(c)
    must(tool(c, "backup", "catalog.backup"))
    must(tool(c, "restore", "catalog.backup", catalog=moved))
    set_flag(c, "--catalog", moved)
    start(c)
    write(c, "scans", 2)
    written = time.time()

    lags = wait_until(lambda: (gauge(METRICS, "turntable_mirror_lag_seconds") or 0) > 10, 30)
    claimed = seconds(head(c)["whole_before"]) - written
    expect(lags and claimed < 0, f"the mirror has {'a' if lags else 'no'} lag, and its head claims all writes until {claimed:.0f} s after one that it lacks")
    expect("falling behind" in c.log("mirror"), "the mirror does not say why it lags")
    lose_the_region(c)
    expect(seconds(promote(c, copy)["resend_from"]) <= written, "resend_from is after a lost write")


main(case)
