# The listed limits of Kafka's clients

**Found by** a reading of the manual and this journal for promises that had been narrowed.

## Fixed

**With `acks=0`, a batch was lost while the schema registry was down.** It got an error that its producer never reads. Now the records whose schema can't be had become rejects, and the others land.
To wait for the registry would hold up the connection's other topics, without a bound. A first version went by the connection and not by the request, and kafkajs chooses `acks` for each send.
The tests are `TestWhileTheRegistryIsDownAProducerWithoutAnswersLosesNoRecord` and `one-acks0-send-makes-rejects-of-acknowledged-records`.

**Beyond 1,024 topics, nothing kept a producer without idempotence in order.** A node now keeps 4,096, which is all that one Metadata request may name, and refuses a batch beyond that.
The test is `TestABatchWhoseOrderCannotBeKeptIsRefused`. Nodes' answers to each other about such a client can be four times as large.

## Why the others can't be fixed at the door

These are arguments. Nothing new was built for them.

| what happens | why |
| --- | --- |
| With `acks=0`, a batch that reaches a former leader late lands out of order. | The newer batch has landed, and its offsets are fixed. The late one can land behind it, or be lost, as it is in Kafka. |
| A producer without idempotence that nodes see at different addresses can be reordered. | Its connections then have nothing in common but a token and a `client.id`, which a whole fleet may share. Taking those for one producer would let only one node at a time have a partition of the fleet's, and refuse the others. |
| A join can make such a producer double a record. | The same bytes come for a retry and for a new equal record. Not to hang up [strands the producer](r4-34-kafka-producer-knew-one-node.md). |
| A record is dropped when its producer's epoch has gone round. | [It has the bytes of a repeat.](r4-29-kafka-epoch-wrap.md) `make compare-kafka` shows the same in Kafka. |
| A consumer behind retention skips the rows that are left. | The protocol has one way to say that records were missed, and the client then picks the place. Its question for the end is that of any new consumer. Not to tell it would hide the loss. |
| A late commit from outside a group moves an offset back. | It has no member and no generation, so it has the bytes of an operator's reset. `test_a_commit_from_outside_lands_whenever_the_group_is_empty` shows the same in Kafka. |
| A key that is written over HTTP and from Kafka has changes in two partitions. | The row from HTTP gets its partition first. The producer may then pick any, and its record must stay there. The offsets share one count, so they still give the order. |
| A producer is stranded beside a silent node. | [No list of brokers serves both faults](r4-34-kafka-producer-knew-one-node.md), and listing silent nodes was built and undone. |

A backdated batch is still refused after an erasure. No rule at the door can tell it from a repeat. A fix would keep the end of every erased stream for ever, and was not built. [A smaller one failed.](r6-three-faults-that-an-event-cannot-show.md)
