# A Kafka record was dropped when its producer's epoch came round

**How it showed.** A producer landed batches in epochs 0, 16,000 and 32,000, and then a new record with the first one's value in epoch 0. Four records were acknowledged, and three stored.

**The cause.** A batch's digest covered only its values, so equal values under equal numbers passed for a repeat.

**The fix.** From format 4 on, the digest has 32 bits for the values, a tag, and 16 bits for the first timestamp (`table/batch.go`). The timestamp counts only outside the stream's newest two epochs,
because kafkajs stamps each try anew. A digest without the tag is compared by its values, so batches from before the upgrade are still recognized.
The cost is a format step, and that other values under the same numbers are told apart by 32 bits and no longer by 64.
A lap can also end in one of those two epochs. Of the clients that we test, only librdkafka lets its epoch go round, and it never stamps a record twice. So a connection that names librdkafka in its
ApiVersions request clears one bit of the tag, and between two such digests the timestamp always counts. Its new record is then refused or asked for again, and not dropped.

A binding can hide that name, and librdkafka before 1.4 gives none. Turning the rule round, so that a stamp counts for every client but kafkajs and Sarama, was built and undone.
An unknown client that stamps a retry anew then got `INVALID_RECORD` for a batch that had landed. That takes one lost answer, where this bug takes exactly 32,768 failures.

**For the clients that remain, no fix exists.** One producer lands a batch, loses the answer, and sends it again with a later stamp. Another lands the same batch, fails 32,768 times while it reaches no node, and sends an
equal record. The cluster gets the same bytes from both. An acknowledgment loses the second's record, landing doubles the first's, and a refusal fails the first after any lost answer, which
`TestAVeryLateRepeatIsRecognizedWhateverItsTimestamps` forbids. Making the producer take a new id in time does not help: it counts its epochs by itself, and no node sees one of that lap. Nor does
another first epoch, since a lap is as long from anywhere, or an age for ids, which would refuse the late repeat. The case `kafka-epoch-lap-ends-where-it-began` shows it, and is expected to fail.

**The tests.** `TestAStampTellsWritesApartOnlyWhereGenerationsMayHaveGoneRound`, `TestAStampedDigestIsPinned`, `TestEqualValuesUnderAnEpochThatHasComeRoundAreNew`, `TestLibrdkafkasEqualValuesExactlyALapLaterAreNoRepeat`, and the case `kafka-epoch-wrap-drops-a-record`.

**The attack.** Digests are compared only under one name, which has the producer's token, id, partition and numbers. So nobody else can aim at a collision, and a producer that reuses its numbers meets one once in 2<sup>32</sup> times.
A lap with equal values is missed once in 65,536 times. Three idempotent clients lost and doubled nothing through joins, kills and reset connections.
