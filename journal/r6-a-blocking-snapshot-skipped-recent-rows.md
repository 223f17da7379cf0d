# A blocking snapshot of a partitioned table skipped recent rows

**Found by** the independent test of streams, with real Debezium. A blocking snapshot was to fill in a new column, and the 30 rows that had just been updated kept null. [The fix for late twins](r6-a-late-twin-undid-changes.md) had caused it.

**The cause.** Such a snapshot has the first one's position and the parent's origin. So its rows passed for late twins, and lost to every event of the 10 s before.

**The fix.** The 10 s now apply only to events [within 64 MiB of the snapshot's position](../internal/table/source_logged.go). A first snapshot takes its time a moment after its position, while a blocking one's position falls further behind with all that the server logs.

**The tests** are `TestAnEventPrecedesAnotherOnlyIfThatIsCertain` and the control in `real-debezium-blocking-snapshot-of-a-parent-skips-recent-rows`. `real-debezium-snapshot-of-a-partitioned-table-undoes-changes` still holds.

**The cost.** A twin wins again over a change that Postgres logs over 64 MiB after the snapshot's position, and commits before its time.

**What is left.** Within the first 64 MiB the rows are still skipped, so that case is expected to fail. There the two kinds of row can have the same time, position and origin, and a `Source` has nothing else to tell them by.
To let the event win is the smaller harm. The other way, any first snapshot of a partitioned table that is in use undoes changes and brings deleted rows back. This way, a row stays as its last event left it, and another snapshot can mend it.
