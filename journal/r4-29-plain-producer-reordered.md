# A Kafka producer without idempotence was reordered when nodes joined

**How it showed.** With `retries=0` and seven nodes joining, every record was acknowledged, and 10 to 13 of 16 partitions were out of order.

**The cause.** Such a producer is kept in order within one connection. When it learned of a new leader, its batches there overtook those that the old one still had.

**The fix.** After a join, the other nodes stop reading such a producer's connections, answer what they have read, and hang up. So the producer changes leaders at once, while the new node holds its batches back for 2 s (`kafka/joins.go`).
The cost is that wait, and that a join now causes retries, or failed records with `retries=0`. In the case, whose producer is seconds ahead of the nodes, a quarter of the records or more fail.
The case demands order of all that landed. It fails without the hanging up, and without the new node's wait.

We first had the former leader refuse the batches, as a broker does. That left 15 of 16 partitions out of order: librdkafka sent refused batches again, even with `retries=0`, behind newer ones.

The protocol gives nothing by which to link two connections of such a producer. So order can still break if a batch takes over 2 s just then, if a producer does not ask for metadata when it loses its connection, or with `acks=0`.
The cases `kafka-plain-producer-reordered-by-a-slow-former-leader` and `kafka-acks0-producer-reordered-when-nodes-join` showed that. [A later fix](r4-29-kafka-partitions-stay.md) leaves partitions where they are, and only the first case still fails.

Only leaders that never move at a join would end it. A Metadata request does not say which producer asks, nor whether it has an id. So if leaders go by the members alone, the oldest node must lead everything for everyone.
That was built. The case with `acks=0` held, and the one whose producer picks its nodes itself did not. But all producers then share one node's CPU and 32,768 connections, and one with `acks=0` loses what an overloaded node refuses.
`TestMetadataSpreadsPartitionsOverTheLiveNodes` failed, and it was undone. Keeping each client's leaders in the catalog would do without that, and was not built.

**The tests.** `TestAJoinDismissesTheProducersThatItWouldHarm`, `TestANewLeaderWaitsForTheFormerOnesBatches`, and the case `kafka-plain-producer-reordered-when-a-node-joins`.

**The attack.** It found that [hanging up doubled records](r4-29-kafka-hang-up-doubled-records.md), and that librdkafka with retries still had 10 of 16 partitions out of order.
It heard of the new leader from one node while another was still answering, and sent that one's unread requests again behind newer ones. Now it is told for 2 s that the new node's partitions have no leader,
and sorts its records meanwhile (`TestLibrdkafkaHearsOfANewLeaderOnlyOnceItHasSortedItsRecords`). In 22 runs, with and without retries, no partition was then out of order.
That wait also falls on idempotent librdkafka producers which ask such a node just then. Other clients are not told so, since some fail records that have no leader.

Java's producer and kafka-python, without idempotence, do not keep the order of the batches that they retry. So for them a join costs order in some partitions, as a change of leaders does with Kafka.
