# kafka-python was stranded when the three nodes that it knew died

**Found by** an independent test of the stalls. Two nodes of five had come back and took writes, but the producer waited for the other three.

**The cause.** [Nodes hang up after a join](r4-34-kafka-producer-knew-one-node.md) only on producers that know fewer than three. kafka-python never goes back to the addresses that it was given.

**The fix.** An idempotent kafka-python, which is its default, is hung up on after every join, and so asks for the nodes again.

**The tests** are `kafka-producer-stranded-when-its-three-nodes-die` and `TestKafkaPythonHearsOfEveryJoinIfItsRetriesDoNoHarm`.

**The cost, and what is left.** Such a producer connects again at each join. One without idempotence is spared, since a retry could double or reorder its records, and can still be stranded.
`kafka-producer-without-idempotence-is-stranded-by-three-nodes` shows that.
