# A Kafka producer without idempotence was reordered when nodes joined

**How it showed.** With `retries=0` and seven nodes joining, every record was acknowledged, and 10 to 13 of 16 partitions were out of order.

**The cause.** Such a producer is kept in order within one connection. When it learned of a new leader, its batches there overtook those that the old one still had.

**The fix.** After a join, the other nodes stop reading such a producer's connections, answer what they have read, and hang up. So the producer changes leaders at once, while the new node holds its batches back for 2 s (`kafka/joins.go`).
The cost is that wait, and that a join now causes retries, or failed records with `retries=0`. In the case, whose producer is seconds ahead of the nodes, a fifth of the records fail.
The rest were in order in one run, and out of order in two partitions in another, probably since librdkafka queues unsent requests again. With retries, all records landed once, and five partitions were out of order.

We first had the former leader refuse the batches, as a broker does. That left 15 of 16 partitions out of order: librdkafka sent refused batches again, even with `retries=0`, behind newer ones.

The protocol gives nothing by which to link two connections of such a producer. So order can still break if a batch takes over 2 s just then, if a producer does not ask for metadata when it loses its connection, or with `acks=0`.

**The tests.** `TestAJoinDismissesTheProducersThatItWouldHarm`, `TestANewLeaderWaitsForTheFormerOnesBatches`, and the case `kafka-plain-producer-reordered-when-a-node-joins`.
