# An engine was told that it had dropped a column which was still there in another case

**How it showed.** The column `b` was dropped or renamed, and `B` was added. A stale request to drop or rename `b` then passed for a repeat, although to DuckDB and Spark the table still had that column. It was found by reading.

**The cause.** [The check for a reused name](r4-31-stale-alteration-of-a-reused-name.md) compared names exactly.

**The fix and its cost.** It ignores their case, as adding a column does. A true repeat then gets 504 too.

**The test.** `TestWhetherAnAlterationStillHoldsAfterALaterOne`, which also has changes of several steps.

**The attack** was by reading, for a rename that changes only the case, and for a drop and an addition in one request. It found nothing.
