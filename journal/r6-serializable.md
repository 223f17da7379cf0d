# Two statements at `serializable` both landed

**Found by** the independent tests of engines and of the record.

**How it showed.** One UPDATE painted white rows black while another painted black rows white, and the colours were swapped. Two MERGEs doubled a key, and two overwrites of an emptied table both stayed.

**The cause.** Each check for new rows was made first, by the node or the engine, and the commit came later. PyIceberg's retry was not checked at all.

**The fix.** An edit carries guards: a version, and the kind of write after it that refuses the edit. Its origin searches the history for those, and the holder lands it only if the table has no row that was not searched.
That is the rule of a delete by conditions, so no message or stored form is new, and it holds with an older holder too.

Only the engine knows its condition. So any row after its last check gets it a 409, and Spark and PyIceberg are now told to retry four times, as with any catalog. On a busy table that alone would never end.
From the second 409 on, the holder therefore keeps the table's new rows back until the retry lands.

**What it costs.** **Options.** To let depots' rows through, as if they had come after the statement, needs no hold. But a reader can see such a row before the statement lands, and then no serial order explains both.

**What failed.** Java retries every 409 without running its statement again, and a refusal for an unknown source is noted so that the *next* run passes. Such refusals are now kept, and given to the retries.
Those retries also refreshed Spark's table past the note, so that a TRUNCATE was refused twice. Each now renews it.

The cases `serializable-statements-at-once-both-land`, `serializable-merges-at-once-double-a-key` and `two-overwrites-of-an-emptied-table-both-stay`, the history in `test_serial.py`, and `test_a_row_that_arrives_just_before_any_try_is_checked`.

**The tests.** Beside steady writers, such a statement takes three tries, and the writers wait for the last. If the engine gives up, they wait for the whole hold, which is 1 s at first and 3 s at most. A refusal for any other reason is repeated four times. None of this was timed.
