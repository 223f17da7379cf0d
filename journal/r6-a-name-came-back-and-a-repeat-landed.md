# A numbered write landed again in a table that had got its name back

**Who found it.** The second independent test of the clients. A rotation was undone, and the table in between was erased. A repeat of that table's write then landed in the first.

**The cause.** A lower number of the producer in the present table counted as [proof that it had gone on](r6-repeats-in-tables-that-cannot-be-asked.md), even if it was older than the lost table.

**The fix.** The lower number counts if its epoch is later than the loss, or if no version since has given its table the name. That also covers a table that was filled under another name.
The search reads up to 16,384 versions. If that is too few, or the history is trimmed, the number counts unless the catalog notes that the table may have had the name before.

**The test** is `bare-sequence-lands-again-in-a-table-that-got-its-name-back`.

**What it costs.** After an erasure, a producer's first write without a generation on each node may read some history, if the table has ever been altered.
