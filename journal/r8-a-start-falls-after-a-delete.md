# A partition's start fell from one node to the next

**Found by** the ledger history (`long/holds-ledger-history`, seed 1), on its second run in the repository. One node gave a partition's start as 37, and a second later another gave 34.

**Cause.** A delete of the record that holds a start down raises it. Each node kept the start that it had worked out for 10 s, unless an expiry came.

**Fix.** A request for the starts needs ones that are no older than the table's newest removal or checkpoint. A fetch still uses the kept ones, which can only spare it an `OFFSET_OUT_OF_RANGE` for a few seconds.

**Test:** `consumers/a-start-falls-from-one-node-to-the-next-after-a-delete`, which failed before.

**Cost.** In a table from which rows have expired, the first such request after a delete or a checkpoint works the starts out again. That was not timed.
