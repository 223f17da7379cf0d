# A keyed table's consumers skipped superseded rows and removals

**Found by** the independent test of keyed tables.

**What was seen.** A consumer that was two minutes behind got 1 of 10,001 changes, and no error.

**The cause.** `ReadRange` read as of the table's head, which let the scanner take the files' live copies. Those lack every settled row.

**The fix.** A keyed table's range is read as of its first version, as a follower's is. Searches by time share that code.

**The test** is the case `consumer-of-a-keyed-table-misses-removals`.

**The cost.** Such a consumer reads the whole files, which it was owed.
