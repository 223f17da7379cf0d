# A keyed table's consumers get expired rows (open)

**Found by** a test of the listed limits. It takes a row that expires behind one that is left in its partition.

**The cause.** A keyed table's consumers get every change that is not erased, and [only deletes are taken out](r6-keyed-consumers-got-deleted-rows.md).

**What was tried.** The survey of deletes was made to take expiries too. A key had two changes at the start of a partition, and the second expired. A fetch from offset 0 then got neither, and no `OFFSET_OUT_OF_RANGE`.
The superseded first change still held the partition's start. So the consumer passed over expired records unwarned, which is worse than getting them, and the change was not kept.

To leave out only the expired row would leave a consumer's copy with the key's older value. A whole fix must also work the start out from the survey, which would then read all keys after each large expiry. That was not built.

**The test.** `a-keyed-tables-consumer-gets-an-expired-row` is expected to fail.
