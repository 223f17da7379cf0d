# A repeat got wrong counts, or was refused

**How it showed.** After a column was added, the repeat of one row and one reject was told of two rows, and a repeat whose ignored field no longer fitted got 400. After its version was trimmed, a repeat was told of 0 rows.

**The cause.** The node trusted its new parse unless the repeat diverted, and looked for a misfit's name only in a table that had been altered, which an added column does not count as.

**The fix.** Every named write that does not fit is looked for. A duplicate's counts come from the history if the table has ever had a reject, and the answer says `"uncounted": true` if they have gone with it.

A duplicate costs one read of the catalog, and a bad write with a name one question to the holder.

**The tests.** The cases `repeat-counts-rejects-as-rows`, `repeat-refused-after-added-column` and `repeat-is-told-zero-rows`, and `TestARepeatGetsItsFirstCountsAfterAColumnIsAdded`.

**The attack.** An independent reading of the fix found nothing. No new variant was run.
