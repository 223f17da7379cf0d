# A truncate leaves a later snapshot of a partitioned table

**Found by** the independent test of clients, with real Debezium. It is open. After a blocking or an incremental snapshot of a parent, a truncate left all 100 rows.

**The cause.** Such a snapshot reads only the parent, so its rows lose their partitions' origins. Truncates name only partitions.

**What was tried.** Each row of any snapshot kept the origins of its key's row before. The test with real Debezium then passed.
But a table that has been renamed sends the same events as a parent. Its rows kept the old name through the snapshot that the manual asks for, and a truncate of the next table of that name removed them, though the source had them still. That was undone.

**Why it stays.** To lose rows is worse than to keep too many, and an event does not say whether its table is a parent.

**The test** `debezium-truncate-leaves-a-later-snapshot-of-the-parent` is expected to fail. Its control is what the attempt broke.
