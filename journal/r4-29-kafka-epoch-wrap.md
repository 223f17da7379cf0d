# A Kafka record was dropped when its producer's epoch came round

**How it showed.** A producer landed batches in epochs 0, 16,000 and 32,000, and then a new record with the first one's value in epoch 0. Four records were acknowledged, and three stored.

**The cause.** A batch's digest covered only its values, so equal values under equal numbers passed for a repeat.

**The fix.** From format 4 on, the digest has 32 bits for the values, a tag, and 16 bits for the first timestamp (`table/batch.go`). The timestamp counts only outside the stream's newest two epochs,
because kafkajs stamps each try anew. A digest without the tag is compared by its values, so batches from before the upgrade are still recognized.
The cost is a format step, and that other values under the same numbers are told apart by 32 bits and no longer by 64.
A lap that ends in one of those two epochs, with equal values, is still taken for a repeat: it looks just like kafkajs's retry. The case `kafka-epoch-lap-ends-where-it-began` shows that, and is expected to fail.

**The tests.** `TestAStampTellsWritesApartOnlyWhereGenerationsMayHaveGoneRound`, `TestAStampedDigestIsPinned`, `TestEqualValuesUnderAnEpochThatHasComeRoundAreNew`, and the case `kafka-epoch-wrap-drops-a-record`.
