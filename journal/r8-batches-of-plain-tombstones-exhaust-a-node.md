# Batches of plain tombstones exhausted a node

**Found by** the independent test of tokens and odd input.

**How it showed.** Four batches of 1.5 million tombstones took a node past its memory. Before, 10,000 were known to take 21 s, and the repeat of a landed batch could be refused.

**The cause.** The check of plain keys read the table, kept several copies of the keys, and was charged to nothing. Its verdict depended on the rows of the moment.

**The fix.** The check has gone: see [one spelling of keys](r8-a-topic-has-one-spelling-of-keys.md).

**The test** is `batches-of-plain-tombstones-exhaust-a-node`, which now peaks at 140 MiB.

**The cost.** None beyond that of the setting.
