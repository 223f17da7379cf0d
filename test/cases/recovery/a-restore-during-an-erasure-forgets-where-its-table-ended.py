# takes: 40
"""docs/reference/kafka.md: "A jump passes over one or two million offsets", unless a restore has lost something.

The catalog is lost while an erased table's objects are still being deleted. After a restore without a loss, the next table of that name
starts at an offset of hundreds of billions, which a Spark stream with `maxOffsetsPerTrigger` never gets across."""
from _durability_parts import keys
from _erased_end import (
    await_settings_log,
    drop_scans,
    expect_small_offsets_after_a_restore,
)
from harness import main, wait_until


def deletes_the_note_of_its_drop(request):
    return request.command in ("POST", "DELETE") and b"dropped-tables/1/" in request.path.encode() + request.body


def case():
    c, proxy = drop_scans(refused=deletes_the_note_of_its_drop)
    assert wait_until(lambda: keys(c, "dropped-tables/1.erased"), 90)
    await_settings_log(c, "south")  # An erasure waits only 2 s for that, which a busy machine may not meet.
    assert "erased a dropped table" not in c.log("node-1")
    expect_small_offsets_after_a_restore(c, proxy)


main(case)
