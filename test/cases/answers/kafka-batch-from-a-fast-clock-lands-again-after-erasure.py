# needs: kafka
"""docs/reference/kafka.md: a batch that may be in an erased table "fails with INVALID_RECORD". docs/guarantees.md: safety "assumes nothing about clocks".
A record of idempotent librdkafka lands, and its answer is lost. Its table is dropped, created anew and erased, and the node restarts. If the record's
timestamp is a week ahead, its repeat lands, so the erased row is back. The control has the time of now. Short epochs only compress time."""
from _fast_clock import repeat
from harness import expect, main


def case():
    assert not repeat(0)
    expect(not repeat(7 * 86400), "the record had landed in a table that was dropped and erased, and its repeat landed in the new one")


main(case)
