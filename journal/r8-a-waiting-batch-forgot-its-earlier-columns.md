# A waiting batch of Debezium's forgot its earlier columns

**Found** by the test of [the fix for names that pass to another column](r8-a-name-passed-to-another-column-inside-a-batch.md), when `real-debezium-holds-through-random-migrations` failed once on a busy machine.
The operator had repeated a migration as the manual says, and the events still waited for it.

**The cause.** What a waiting batch has fitted is kept with its table's id, which came from the node's cache of tables. Each alteration drops the table from that cache.
A try that ran just then found no id, took the table for another, and kept the new columns in place of the earlier ones. The case's run has no trace of this, but the test below gives the same refusal.

**The fix.** The node asks the catalog for the id if the cache lacks it.

**The test** is `TestAWaitingBatchKeepsItsEarlierColumnsIfItIsTriedDuringAlterations`, which failed four times of four before.

**The cost** is one more read of the catalog for a try that meets an alteration.
