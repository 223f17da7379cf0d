# A truncate left the rows of a partitioned table's snapshot

**Found by** the independent test of [the fix for truncates of one partition](r6-truncate-of-a-partition-emptied-the-table.md), which had caused it.

**The cause.** Debezium's snapshot reads each row twice, under its partition's name and under the parent's. A truncate names only partitions, so a row stayed if the parent's copy had landed last.

**The fix.** If one snapshot brings a key twice, the later row gets the origins of both (`framed/twins.go`). A truncate of either removes it.

| option | verdict |
| --- | --- |
| Let any truncate cover a snapshot's rows | That is the old bug, for every row that has not changed since. |
| Let the partition's copy win | No event says which of the two tables is the parent. |
| Let a settlement hand the loser's origin to the winner | Rows never change, so the manifest would need a set of rows for each origin. |
| **Look for the earlier copy when the later one is written** | Chosen. |

**The tests.** `real-debezium-truncate-leaves-a-partitioned-tables-snapshot` and `TestATruncateOfAPartitionTakesItsRowsThatASnapshotHasAlsoReadFromTheParent`.

**The cost.** Eight more bytes in such a row, in format 6. Once a snapshot has shown a second origin, each of its batches waits for the requests before it, and looks its keys up. So does any snapshot into a table that has rows, since a node can't know what another has had. Without that, [a restart](../test/cases/records/a-restart-in-a-snapshot-leaves-twins-after-a-truncate.py) brought the bug back.
With Connect's defaults, a snapshot of 30,000 rows in two partitions took 80 s, where it had taken 10 s. That is one run each, on a very busy machine. The truncate then left no row, where it had left 29,776.

**What is left.** The parent's copy finds no twin if that has been truncated already, or if the table's leader changes while the twin is still landing. With the parent in `table.exclude.list` there are no twins.
