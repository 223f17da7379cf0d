# A join moved the partitions of Kafka producers without idempotence

**How it showed.** librdkafka with `acks=0` had 12 of 16 partitions out of order after three joins. A producer with acknowledgments was reordered too,
if its former leader needed longer than the 2 s for which [the new one waits](r4-29-plain-producer-reordered.md).

**The cause.** The leaders went by the members alone, so a join moved partitions while their batches were still on the old connection.

**The fix.** A node keeps a partition for a client from the first batch without an id until that connection has closed (`kafka/kept.go`). A client is a token, a host and a client id.
Before a node names the leaders, it asks all other brokers what they keep for that client. So a join moves nothing that is in use, and new producers still spread over all nodes.
Nothing is stored, and any node still takes any batch, so a wrong answer can't lose or double a record.

A join no longer hangs up on such a producer, unless it knows fewer than three nodes. Its partitions are then kept for a minute more. Without that minute,
`kafka-plain-producer-reordered-when-a-node-joins` failed: librdkafka heard of the new leader while its first batches on the next connection were still unread.

**The cost.** A node that joins takes no load off the plain or kafkajs producers that are running, as with Kafka itself. So that they don't stay on an overloaded node, it keeps nothing for a client for a minute after it has refused it for overload.
With `acks=0`, that first refusal loses records which an earlier move might have spared.
A Metadata request costs a message to and from each broker, on a new channel of the mesh, and its connection is not read meanwhile. It waits for a silent broker until that is evicted, or for 2.5 s at most.
After that it gets 100 ms, until it has answered again. An earlier build of format 4 is silent too, so those waits are paid during an upgrade from one. A cluster of format 3 works as before.

**The tests.** The case `kafka-acks0-producer-reordered-when-nodes-join`, `TestEveryNodeNamesTheLeadersThatAPlainProducerHas`, and those in `kafka/kept_test.go`.

**The attack.** A second reader broke the fix in three ways. Each is mended, and has a test in `kafka/kept_test.go` that failed before.

- During an upgrade from 2ad277b8, every Metadata request waited 2 s, and the batches queued behind those waits. librdkafka, asking every 500 ms, had records unanswered for over a minute.
  Now a silent peer gets the whole wait only once, and the longest delay in the same run is 4 s (`TestAPeerThatStaysSilentIsWaitedForOnce`).
- A request that came during another's wait for a silent peer gave up with no answers at all, so partitions moved off healthy nodes (`TestASilentPeerDoesNotMoveWhatOthersKeep`).
- All tokens shared one table of refusals for overload, so one token with many client ids could make another's partitions move (`TestOneTokensRefusalsMoveNoPartitionOfAnother`).
  Each token now has up to 1,024 entries of its own, which stay until the node stops.

On real processes, nothing acknowledged was lost and no record waited 5 s when the keeping node was drained, cut off, cut from the store or restarted, or in an upgrade from 08d015a.
A node answered 10,000 Metadata requests of 2,000 client ids in 2 s, and in 4 s with a peer paused. Nodes without a Kafka port, and large clusters, were checked only by reading.

**What stays open.** A node can't keep a partition before it has read a batch of it. So a connection's first batch for a partition can be overtaken, if it is still on its way when its producer hears of a new leader.
The case `kafka-plain-producer-reordered-by-a-slow-former-leader` is of that kind. Every node sees just what it would see if the first batch had never been sent, so the new leader can't wait for it.
Only leaders that never move at a join, even for partitions that nobody is seen to use, would end that. The case picks its nodes itself, and so would also need nodes that refuse what they do not lead.

A partition also moves if its node does not answer in 2 s, if the nodes see the producer at different addresses, or beyond a client's 1,024th topic.
It can move while nodes of 2ad277b8 remain, since those neither ask nor answer. A batch that is held back in a node's first 2 s does not keep its partition yet.
Two producers that count as one client get the same leaders, so if they have had different ones, one of them moves.
