# takes: 100
"""docs/tables.md: erasure takes the values of dropped tables "out of every object in the store. Its deadline is the nodes' `--erase-within`".

The store loses one data file of a table that was dropped a while ago, and a restore gives that file up. The restore drops the table again, in the old
epoch but with the present time, and erasure then waits for three quarters of the deadline from that time. Only the time in which nodes serve is counted here.
With CONTROL=1 the restore loses nothing."""
import os
import time

from _durability_parts import (
    await_checkpoint,
    keys,
    lose,
    must,
    restore_anyway,
    start,
    stop,
    write,
)
from harness import Cluster, expect, main, wait_until

WITHIN = 60


def case():
    c = Cluster("--nodes 1", epoch_length="250ms", erase_within=f"{WITHIN}s")
    c.create("scans")
    for row, pad in (1, 4_000_000), (2, 0):
        write(c, "scans", row, pad=pad)
        await_checkpoint(c, "scans")
    c.call("DELETE", "/v1/tables/scans").ok()
    time.sleep(served := 35)
    stop(c)
    files = keys(c, "tables/1/data/")
    assert len(files) == 2, files
    if not os.environ.get("CONTROL"):
        lose(c, files[-1])
    must(restore_anyway(c, "--overwrite"))
    start(c)
    began = time.monotonic()
    gone = wait_until(lambda: not keys(c, "tables/1/data/"), 90, 0.5)
    served += time.monotonic() - began
    expect(gone, "the dropped table is never erased")
    expect(served <= WITHIN, f"after a restore that gave up one of its files, the dropped table stayed for {served:.0f} s of service. The deadline is {WITHIN} s")
    return f"gone after {served:.0f} s"


main(case)
