# A plain Kafka producer keeps its order at a join

**The problem.** A node kept a partition only from its first batch on. A first batch that was still on its way could be overtaken by the next one, sent to a node that had just joined.
[The last entry](r4-29-kafka-partitions-stay.md) called that unavoidable. But Kafka, given the same two requests, refuses the one at the former leader, and its joins move nothing.

| option | verdict |
| --- | --- |
| Remember each Metadata answer, and tell its leaders. | Not built. It needs a new message, and a lifetime for partitions that may stay idle for ever. |
| Refuse every batch that the node does not lead. | Not built. Nodes' views differ for a moment at each change, and every refusal makes a plain producer retry, which reorders. |
| A client's unused partitions are dealt among the brokers that there were when it connected. | Kept. Incarnations only rise, so that set is one number in the peers' answers. A join of two nodes moved 6 of 16 partitions, and now none. |
| A node claims a partition from its peers before its first batch, and refuses if one keeps it. | Kept, for moves that a join did not cause. `kafka-plain-producer-reordered-by-a-slow-former-leader`, which never asks for leaders, now holds unchanged. |

A claim costs one round to the peers for each partition that a node begins to keep. Idempotent producers make none, and nor does anyone behind one balancer.
A node that refuses writes leaves claims unanswered while that client's earlier batches are landing, so a drain reorders nothing either.

**A wrong first version** refused whenever another node kept the partition. Where two keep it, Metadata may name the refusing one for ever. So a node that could be named claims nothing.

**What stays.** With `acks=0` a late batch lands late, since a refusal would lose it unseen. A client that was refused for overload is free to move for a minute; it has retried by then.
Nodes that see one producer at different addresses take it for two, and only a client's first 1,024 topics are kept.

**The clients' own faults.** `make compare-kafka` now plays kafkajs's and librdkafka's doubles, and the lap of an epoch, against Kafka 4.1.0. It stores the same records as Turntable in all three.
