# Erased rows raised a start that was exact

**Found by** `TestAPartitionStartsAfterItsOwnExpiredRecordsAndNoOthers`, which failed in 6 of 20 runs: a keyed partition started at 131 and not at 118, past none of its own records.

**Cause.** [The fix for a start that fell](r8-a-keyed-tables-start-falls-when-its-expired-rows-are-erased.md) counted every erased row from HTTP as each partition's. But the stored start is exact until a row that holds it down has gone.

**Fix.** Such rows count only if a row that had not expired has gone before the partition's first.

**Tests.** That test then passed 18 of 18 runs, and the earlier fix's case still holds.

**Cost.** A start that meets erased rows reads the ids of the files up to the first gap.
