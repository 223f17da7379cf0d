# Batches without records broke real consumers

**Found by** the independent test of Kafka's clients, the record of all clients, and the reading of Kafka's documents.

**What was seen.** librdkafka reported 1,250 errors for 1,000 records. kafkajs fetched 2,000 times a second behind a reject. It and kafka-go never crossed 150 MiB of another partition's records.

**The cause.** A node took consumers across gaps by batches without records. librdkafka takes such an answer for a record that did not fit, and kafkajs stays where it is.
A client that stays needed all chunks of the gap in memory at once. Our histories dropped every error that a consumer reported.

**The fix.** The batch is now a control batch with a commit marker, which is sent only at a partition's end or when the fetch's wait is over.
kafka-go would show that as a record, by its source. So fetches at its version get none, nor do those at the oldest version, which kafka-python 2.0 has. For them a log remembers each partition's gaps apart from its chunks.

**The tests** are `librdkafka-gets-errors-while-it-catches-up`, `librdkafka-gets-an-error-for-each-reject`, `librdkafka-gets-errors-from-a-keyed-tables-empty-batches`, `kafkajs-spins-behind-a-reject` and `kafka-go-and-kafkajs-never-cross-a-long-gap`.
`test_consumers.py` takes seven clients across rejects and a jump.

**The cost.** A client that fetches at version 4 now stays short of the end after a reject, as kafka-go does.
