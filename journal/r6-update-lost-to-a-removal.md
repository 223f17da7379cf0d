# An UPDATE of a keyed row deleted it

**Found by** the independent tests of engines and of keyed tables.

**How it showed.** An UPDATE lowered `newest_by` below an earlier removal of its key, or moved the row to such a key. It reported one row, and the row was gone.

**The cause.** The old row was removed, and nothing asked whether the new one would win.

**The fix.** Before the commit, the node holds the new rows against the graves, and against the rows and removals of the version that was read. If a key would be left without its new row, the statement gets 400. Later writes to those keys get it a 409 as before. An INSERT may still lose, like any write.

**What it costs.** In a table with `newest_by`, such a statement reads its files twice and all keys once more, and may add four million rows.

**The tests.** The case `update-of-a-keyed-row-deletes-it`, and `test_an_update_whose_row_would_lose_is_refused`.
