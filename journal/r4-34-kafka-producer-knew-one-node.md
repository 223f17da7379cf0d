# A Kafka producer waited for the one node that it knew

**How it showed.** After a restart, kafka-python was told of the first node alone. When that was killed, none of 16 records was acknowledged in 40 s, though two nodes took writes.

**The cause.** A producer asks for metadata only after an error, or every five minutes, and a join caused no error.

**The fix.** When a node joins, the others hang up on each producer that may know fewer than three, once they have answered what they have read (`kafka/joins.go`). That makes it ask again. The cost is a new connection, and a retry of what was unread.
Producers with `acks=0` are spared, since they would lose records.

A producer whose only node stopped just as another came back was still stranded. So a node that is alone also lists, as brokers that lead nothing, up to eight that it has seen drain or close their ports.
That costs a producer a refused connection now and then, or its connection timeout if that machine has gone since. Nodes that fell silent are not listed, since kafka-python would wait on them,
so a producer can still be stranded beside those, or beside nodes that its own has never seen.

**The tests.** `TestAJoinDismissesTheProducersThatItWouldHarm`, and the case `kafka-producer-waits-for-the-one-node-it-knows`.

**The attack.** The hanging up [doubled the records](r4-29-kafka-hang-up-doubled-records.md) of producers without idempotence, which is fixed. Idempotent ones lost and doubled nothing.
The case `kafka-producer-stranded-when-its-only-node-stops` and `TestALoneNodeAlsoListsThoseThatHaveClosedTheirPorts` test the listing.
