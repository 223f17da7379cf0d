# Undrop brought back the wrong table

**How it showed.** Two tables of one name were dropped in one epoch, the older one last. The other came back.

**The cause.** A tie of epochs was broken by the tables' ids.

**The fix.** It is broken by the revisions of the notes that precede each drop. If those have gone, the request must name a generation. A tie costs one more read of the catalog.

**The tests.** The case `undrop-brings-back-the-wrong-table`, `TestUndropTakesTheTableThatWasDroppedLast`, and its twin in python/tests/test_repeats.py.

**The attack.** An independent reading of the fix found nothing. No new variant was run.
