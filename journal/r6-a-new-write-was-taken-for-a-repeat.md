# A new write was taken for a repeat

**Who found it.** The test of the listed bugs. A job's write under a fixed key got 200 after its table was rotated, and the new table stayed empty. A Kafka tombstone for another key, under numbers that had been used, was acknowledged and dropped.

**The cause.** A key in a renamed table counted as proof of a repeat. A batch's digest left out keys and headers.

**The fix.** Such a key is refused: with 409 if the request has no generation, and otherwise with 422. It can't land there either, since a client that has started again repeats a key with the present generation.
From format 6 on, 16 bits of a batch's digest also cover keys and headers. The other bits still match a try from before that format.

**The tests** are `a-new-write-after-a-rename-is-taken-for-a-repeat`, `kafka-removal-of-another-key-is-taken-for-a-repeat`, `TestABareRepeatIsFoundInTheTableThatWasRenamed` and `TestAStampTellsWritesApartOnlyWhereGenerationsMayHaveGoneRound`.

**What it costs.** A true repeat that lacks its own generation gets a refusal, and no receipt. Each batch's keys and headers are hashed. One in 65,536 batches that differ only in those is still taken for a repeat.
