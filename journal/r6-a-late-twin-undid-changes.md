# A parent's twin undid the first changes after a snapshot

**Found by** the independent test of the doors, with real Debezium, in the first snapshot of a partitioned table that was in use.

**The cause.** The rows that are read under the parent's name have the longest queue, so the partitions' first events overtake them. A snapshot's time is Connect's, a moment after its position, so those rows were not known to be earlier than the commits of that moment.

**The fix.** A snapshot's row [also precedes](../internal/table/source_logged.go) an event of another origin with a higher position, if its time is less than 10 s beyond that event's.
The position alone won't do: a blocking snapshot has [an old one](r6-snapshots-mislead-truncates-and-moves.md), and a new server starts again.

**The tests** are `real-debezium-snapshot-of-a-partitioned-table-undoes-changes` and `TestAnEventPrecedesAnotherOnlyIfThatIsCertain`.

**The cost.** A blocking snapshot under another name than the events' left the rows alone that were changed in the 10 s before it. That is [now so only early in the log](r6-a-blocking-snapshot-skipped-recent-rows.md).

**What is left.** The twin still wins if Connect's clock is over 10 s ahead, and over a change that was logged before the snapshot's position and committed after it.
For the latter, `real-debezium-snapshot-undoes-a-transaction-that-was-open` is expected to fail, and no fix was tried. Its change has a later time and a lower position, as has a new server's.

A truncate that overtakes a parent's twin leaves that row, since it finds no live twin to take an origin from. `real-debezium-truncate-during-a-snapshot-leaves-late-twins` is expected to fail.
An attempt looked for the twin among the rows that have gone, once the table had a truncation later than the snapshot. In one run on a busy machine, 52 rows of 10,000 stayed where 6,260 had, and the case took 135 s where it had taken 53.
The 52 were not traced. They may be rows whose parent's twin landed first. Since it was slow and the table was still wrong, it was undone.
