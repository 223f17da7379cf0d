# Hanging up after a join doubled a plain Kafka producer's records

**How it showed.** A node joined while answers to librdkafka, with default settings, were held up for two seconds. Of 35 records, 12 landed twice.

**The cause.** It came with [the fix for order](r4-29-plain-producer-reordered.md). The node closed the socket 200 ms after its last answer. The producer's next request then reset the connection,
which discarded the answers that had not arrived, and it sent those batches again.

**The fix.** The node waits until the producer's kernel has all answers, ends its own direction 500 ms later, and leaves it to the producer to close (`linger` in `kafka/joins.go`).
The 500 ms are for kafka-python, which drops answers that it reads together with the end of the stream: without them it doubled 17 of 1,194 records.
A second join must not cut the wait short, and most nodes join twice, since they refuse writes at first.

It costs such a producer 300 ms more at each join, and keeps a connection for up to a minute. A producer that reads nothing for those 500 ms may still lose answers, and its retry then lands twice, as any plain retry may.

**The tests.** The case `kafka-join-doubles-records-on-a-slow-link`. By hand, librdkafka, Java's producer and kafka-python, each with and without idempotence, went through three joins three times with no record lost or doubled.
