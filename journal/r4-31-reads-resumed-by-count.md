# A resumed read skipped live rows

**How it showed.** `turntable read` exited 0 without 100 rows that were in the table, after one broken stream. `read --follow` went on without them.

**The cause.** The Go client skipped as many rows of the second answer as it had already got. But the second answer lacked those that had been deleted, expired or erased meanwhile. docs/api.md taught the same.

**The fix.** A read can have each row's id, and be continued with `from_row`. It gets 410 if rows above that may have gone. `Follow` is now such a read, and then a follower from its version.
A follower that comes back with its generation gets every appended row, deleted or not, so its mark and the rows since are a position that no removal can shift.

The cost: about 25 bytes a row on the wire for `Rows`, and one or two more requests when `Follow` starts. A read from a node of 08d015a fails when it breaks, where it used to guess.
The manifest knows only the highest expired id, so a resumed read can be refused although its own rows are all there, as on a table that keeps receiving rows which are already too old.

**The tests.** `TestTheClientResumesAtTheSameRowWhateverIsDeleted`, `TestRowsWithoutIdsAreNotResumed`, and the cases `read-skips-rows-after-an-expiry`, `follower-skips-rows-after-a-delete` and `read-resumes-past-rows-after-erasure`.

**The attack.** On a table with deletes, expiries and erasures, 237 reads were resumed at random rows and all were right; 1,218 more got 410, since rows kept expiring among the newest.
The fix had one new bug: `Follow` with `After` sent `from_row=0`, and so failed at once on a node of 08d015a. It now asks again without it (`TestFollowBeginsAfterAVersionOnANodeThatCannotResume`).
The test of followers now also demands the 410 of a resumed read, which the client's test did not notice being removed.
