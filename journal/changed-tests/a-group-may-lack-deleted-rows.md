# A group may lack the rows that a delete took

`long/mixed-history-keyed` demanded that a consumer group gets every change. But [consumers no longer get deleted rows](../r6-keyed-consumers-got-deleted-rows.md), or their keys' earlier rows, so a group that was behind at a delete broke "P147 group-missed-changes".

In the failing record the group lacked 135 of 26,215 changes. Each was a row whose key a later delete had taken.

The judge now excuses a missing row only if a later delete took its key, and was sent before the group got a later record of the row's partition. If no consumed row shows a key's partition, it goes by the last partition to pass that place. It excuses no removal of a key. The workload, the timing and the seed are the same.

That record now holds. It still fails if one more record is taken from it: a row that was never deleted, a removal of a key that was then deleted, or a row that was deleted only after the group had passed it.

`TestAnIdleTableIsWokenJustWhileItLacksSortedCopies` has the same checks, but now gets [a head as the poll reads it](../r6-an-idle-table-stayed-unsorted.md).
