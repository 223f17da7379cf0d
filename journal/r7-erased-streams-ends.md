# An erased table keeps its streams' ends

**The problem.** Once a table was erased, nothing could tell a Kafka producer's repeat from its next batch. A node guessed from the batch's timestamp, and searched the next table's history for a sign that the producer had gone on.
Each guess failed both ways. A clock that was a few seconds fast doubled an erased record, and so did a swap of tables that was undone. kafkajs, and any producer of backdated records, was refused for good.

| option | verdict |
| --- | --- |
| Drop the guesses, and refuse every old producer that has not written since | No double is left. But each producer that is idle on a partition for five days would have to be restarted. |
| Keep the erased table's runs of the dedup index | They have digests of the erased rows, and share objects with the history. |
| Keep the ends in the catalog | It has no room for 24 bytes for each stream of every table that ever was. |
| **Keep the ends in an object, `dropped-tables/ID.ends`** | Chosen. A batch before its stream's end is refused, and any other lands. |

The object is written after the version that erases the table, and before anything is deleted. Written earlier, a paused node's copy could miss the batches of an undrop. Between the two, a node asks the index itself.

**The cost.** The index has only hashes, in order, so an erasure reads every run that has a stream. That is bounded at 100 million names and 524,288 streams, newest first, and the object says whether it is complete. The time was not measured.

**What is left.** Nothing is known of a table that was erased before format 7, or whose note has made room, or whose names a restore has lost. There a producer needs an end in a table that it can only have reached after the loss, or one from a clearly later epoch.
Without one it is refused, even if its timestamps are new. Before, those let it through.

**That went too far at first.** The mark for forgotten notes is shared by all names of one hash, and other tables' renames keep moving it on. So librdkafka's new records were refused by a table that had had its name since before the producer began.
A table that has never given up a name now vouches for every stream that it has an end of, and for every producer that is younger than one of its versions (`renames-of-other-tables-stop-an-idle-producer`).
A producer that began before that table's first versions, or within three epochs of them, is still refused for a partition that it has never used. Nothing stores the epoch of a table's creation.

**The tests** are `TestAnErasedTableStillTellsIdleProducersRepeatsFromTheirNewBatches`, and four cases that were expected to fail: `kafka-batch-from-a-slightly-fast-clock-lands-again-after-erasure`, `a-batch-lands-again-after-a-swap-is-undone-and-its-topic-moves`, `kafka-backdated-batch-is-refused-after-erasure` and `a-producer-that-has-gone-on-is-refused-after-an-erasure`.
