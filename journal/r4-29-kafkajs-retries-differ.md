# Open: an idempotent kafkajs producer doubles a record without a key, or stalls, after a lost answer

**How it showed.** kafkajs 2.2.4 sent one record without a key, and its connection broke after the record had landed. The send succeeded, and the table had the record twice.
With 17 such records the retry got `INVALID_RECORD`, and so did every later send. A producer with keys and three sends at once got such refusals too, after a node was killed.

**The cause.** kafkajs builds a retry from scratch. Records without keys go to the next partitions in turn, and a send that was waiting may take the failed one's numbers.
So the retry either looks new, or has other records under numbers that are used. kafkajs takes its numbers back after each refusal, and never asks for a new id.

**Why it is not all fixed.** [Sends that meet numbers which are taken](r4-29-kafkajs-sends-took-each-others-numbers.md) are now asked for again. A retry that meets none still lands twice.
These were worked through against kafkajs's source, and only the second was built.

- A node can't recognize the retry. Byte for byte, it could be a new send of an equal value, and dropping that would lose a record.
- With one partition, a retry would equal the first try. But kafkajs silently drops a record that names a partition which the metadata lacks, and reports success.
- With one partition that counts as available and 15 under a negative broker id, records without keys would stay put. But keyed sends would again span two brokers, and a retry would double them.
- Those 16 can't share one broker by listing a partition twice. A key picks a number below the length of the list, so each number must be there once, and a leader that is not negative counts as available.
- Acknowledging other records under used numbers would lose them, and landing them would double those that the first try had landed.
- Refusing every record without a key would lose nothing, but is refusing kafkajs's ordinary use. Its users would turn idempotence off, and get the same doubles.

The first of these is a proof for as long as a topic has two available partitions. Take a producer whose answer was lost and which retries, and one that got its answer, lost its connection and sends an equal value.
The nodes see the same bytes from both, and must store one row for the first and two for the second. Only the client can mend that, by dealing its records out once.
With one partition, both cases held, but a send to partition 3 succeeded and stored nothing. Losing records is worse, so that was undone.

To avoid it, give every record a key. Without idempotence a retry may land twice, but nothing was lost or refused.

**The tests.** The cases `kafkajs-doubles-a-record-without-a-key` and `kafkajs-fails-for-good-after-a-lost-answer`, which are expected to fail.
