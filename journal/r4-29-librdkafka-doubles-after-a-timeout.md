# Open: librdkafka doubles a record after its own timeout

**How it showed.** Two records of different ages shared a batch, and the catalog was paused until the older had timed out. The batch landed, and so did the younger record again. [Kafka does the same](r3-1-kafka-repeats.md).

**The cause.** When a record times out, librdkafka starts a new epoch, and sends its other unanswered records under new numbers. Nothing in the new batch refers to the old one.

**Why no node can fix it.** Take two histories. In both, a batch with the records A and B lands, the node sends its answer, and the connection breaks. A batch with B, with the same key and millisecond, then opens the next epoch.

1. The answer was lost and A timed out, so this is B again. It must not land.
2. The answer arrived. The program had produced B twice in one millisecond, and a record of another partition timed out, which starts a new epoch for all. It must land.

The nodes get the same bytes in both. So a rule that prevents the double in the first loses an acknowledged record in the second, which is worse. Two narrower rules fail too:

- Drop the record only if the first batch was never acknowledged. But any node may have acknowledged a repeat of it, which leaves no trace, and the first history stays.
- Refuse a new epoch's batch whose time overlaps what has landed. But each refusal makes librdkafka renumber its other partitions, which is the very cause, and a producer that sets its own timestamps would be refused for ever.

To avoid it, set `message.timeout.ms=0`, or longer than any outage. The default is five minutes.

**The test.** The case `librdkafka-doubles-a-record-after-a-timeout`, which is expected to fail.
