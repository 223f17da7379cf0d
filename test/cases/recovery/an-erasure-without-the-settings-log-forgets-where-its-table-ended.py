# takes: 40
# fails: the offsets of scans jump from 1 to
"""docs/reference/kafka.md: "A jump passes over one or two million offsets", unless a restore has lost something.

A table is erased while the store takes no part of the settings log, and the catalog is lost before it does again. After a restore without a loss,
the next table of that name starts at an offset of hundreds of billions, which a Spark stream with `maxOffsetsPerTrigger` never gets across."""
from _erased_end import drop_scans, expect_small_offsets_after_a_restore
from harness import main, wait_until


def case():
    c, proxy = drop_scans(refused=lambda request: request.command == "PUT" and "/settings/" in request.path)
    assert wait_until(lambda: "erased a dropped table" in c.log("node-1"), 90)
    expect_small_offsets_after_a_restore(c, proxy)


main(case)
