# Debezium's snapshots mislead truncates and moves (open)

**Found by** the independent test of the fixes for truncates and late events. No fix was built for these three, and each has a case that is expected to fail.

**A truncate leaves a partitioned table's snapshot** (`real-debezium-truncate-leaves-a-partitioned-tables-snapshot`).
Debezium reads each row twice, under its partition's name and under the parent's. A truncate names only partitions, so a row stays if the parent's copy landed last.
[The fix for truncates of one partition](r6-truncate-of-a-partition-emptied-the-table.md) caused that. It stays, since the old bug lost the rows of all other partitions.

| option | why not |
| --- | --- |
| Let any truncate cover a snapshot's rows | That is the old bug, for every row that has not changed since. |
| Let the partition's copy win | No event says which of the two tables is the parent. |
| Keep both origins with the row | This could work. It needs a stored form, and a settlement that hands the loser's origin to the winner. |

With the parent in `table.exclude.list` the same statements left no row, in one run. The reference has that setting.

**A truncate misjudges an incremental snapshot** (`debezium-truncate-misjudges-an-incremental-snapshot`).
Such rows have no `lsn`, so they go by the order of landing. The last release did the same.

**A blocking snapshot gives a move another row's value** (`real-debezium-blocking-snapshot-gives-a-move-another-rows-value`).
The snapshot is ahead of a lagging stream, and no event is taken to precede a snapshot's row. So the move's delete takes the old key's later row. The last release did the same.
