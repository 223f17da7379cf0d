# A batch landed again in a table that had got its name or topic back

**Found by** the independent record of all clients. A producer wrote to A and then to B, and A came back. Once B was erased, or the topic had left 16 more tables, a repeat of B's batch landed in A.

**The cause.** Any end of the stream in A was taken for proof that the producer had gone on since B.

**The fix.** An end counts only if it is from after the loss, by the rule that numbered writes over HTTP have. For a topic, the version by which it left the table takes the place of the rename.

**The tests** are `a-batch-lands-again-in-a-table-that-has-got-its-name-back` and `a-batch-lands-twice-after-its-topic-has-left-17-tables`.

**The cost.** A search of the table's history for such a batch. An old batch of a producer that has been idle since A's first time gets `INVALID_RECORD`, as it does in a new table.
