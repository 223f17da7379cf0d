# One refusal blocked a plain Kafka producer's partition

**How it showed.** With librdkafka's default settings, three column renames left 2,328 of 3,200 records unacknowledged. After 32,768 batches, equal batches were acknowledged and dropped.

**The cause.** A node numbers the batches of a producer that has no id. It went on to the next generation even after a batch that had been refused, and so never landed.
The holder takes only the generation after the stream's end, so every retry was further off. Once the generations had wrapped around, a name was used again, and equal values passed for a repeat.

**The fix.** A refusal starts a stream with a new name, and so does the wrap. The cost is one more stream in the dedup index each time, of about 50 bytes.

**The tests.** `TestANumberedBatchCanAlwaysLandAndIsNeverARepeat`, and the cases `kafka-default-producer-stuck-after-alteration`, `kafka-acks1-producer-stuck-after-node-cut` and `kafka-plain-producer-loses-repeated-values`.

**The attack.** Plain kafkajs producers went through six kills with no record lost or refused. The unit test fails without either half of the fix.
