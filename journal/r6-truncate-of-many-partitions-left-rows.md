# A truncate of many partitions left rows

**Found by** the independent test of [the fix for truncates of one partition](r6-truncate-of-a-partition-emptied-the-table.md), which had caused it.

**How it showed.** Of 365 partitions' truncates in one batch, 301 became rejects. And after a truncate of 65 partitions, a late row of the first one stayed.

**The cause.** A write had room for 64 origins, and a table remembered only its last 64 settled truncations. That was ample while each truncation covered all rows.

**The fix.** [A write takes 4,096 origins, and a table also keeps the last truncation of each of as many](../internal/table/truncation.go).
A read finds a row's truncations by its origin, where it went through all. Swaps and forwards now count the truncations' bytes, so that they stay within the catalog's and the mesh's limits.

**The cost.** Up to 132 KiB in a write's record, and a little more in the table's manifest. A write with more than three rides in no convoy, and so waits for a stamp. Each contest indexes the truncations first.

**What is left.** Both faults come back beyond 4,096 partitions. The reference states that limit.

**The tests.** `TestOneBatchTruncatesThousandsOfPartitions`, `TestATableRemembersTheLastTruncationOfEachOriginUpToALimit`, and the cases `real-debezium-truncate-of-many-partitions-is-rejected` and `debezium-truncate-of-many-partitions-lets-late-rows-in`.
The three bounds on the way of a write have `TestAWriteThatTruncatesManyPartitionsRidesInNoConvoy` and the two tests in `commit/truncations_test.go`. Each fails without its bound.
