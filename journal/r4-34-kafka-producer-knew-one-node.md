# A Kafka producer waited for the one node that it knew

**How it showed.** After a restart, kafka-python was told of the first node alone. When that was killed, none of 16 records was acknowledged in 40 s, though two nodes took writes.

**The cause.** A producer asks for metadata only after an error, or every five minutes, and a join caused no error.

**The fix.** When a node joins, the others hang up on each producer that may know fewer than three, once they have answered what they have read (`kafka/joins.go`). That makes it ask again. The cost is a new connection, and a retry of what was unread.
Producers with `acks=0` are spared, since they would lose records.

A producer whose only node stopped just as another came back was still stranded. So a node that is alone also lists, as brokers that lead nothing, up to eight that it has seen drain or close their ports.
That costs a producer a refused connection now and then, or its connection timeout if that machine has gone since. Nodes that fell silent are not listed, since kafka-python would wait on them,
so a producer can still be stranded beside those, or beside nodes that its own has never seen.

**What stays open.** `kafka-producer-stranded-beside-a-silent-node` shows that, and is expected to fail. We tried listing the silent nodes too. The case then held, but a busy kafka-python asked the paused node for the
leaders of each new topic, and waited over 15 s (`holds-a-silent-node-delays-no-new-topic`). That takes one fault, and the stranding takes two, so it was undone. No list serves both: the producer keeps only the last one,
never goes back to its first addresses, and prefers an idle broker to a busy one. So the list must have the silent node if its own node is about to die, must lack it otherwise, and is given before that is known.

**The tests.** `TestAJoinDismissesTheProducersThatItWouldHarm`, and the case `kafka-producer-waits-for-the-one-node-it-knows`.

**The attack.** The hanging up [doubled the records](r4-29-kafka-hang-up-doubled-records.md) of producers without idempotence, which is fixed. Idempotent ones lost and doubled nothing.
The case `kafka-producer-stranded-when-its-only-node-stops` and `TestALoneNodeAlsoListsThoseThatHaveClosedTheirPorts` test the listing.
