# A repeated micro-batch landed in two tables

**Found by** the independent test of the doors.

**How it showed.** A micro-batch landed, and its answer was lost. The table was renamed, and a new one took its name. The restarted stream put the batch into that one too.

**The cause.** Only the table that had the name was asked for the batch.

**The fix.** The former tables are asked too, as for a producer's write over HTTP. A query's id is its own, so a batch that is found there is a repeat, and is acknowledged.
An erased table counts as lacking it. Its rows are gone, and a refusal would stop every new stream into that name.

**What it costs.** Two lookups in each former table's dedup index, which nodes cache.

**The tests.** The case `a-repeated-micro-batch-lands-in-two-tables`, and `TestAMicroBatchIsLookedForInTheTablesThatHadItsTablesName`.
