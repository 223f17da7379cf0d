# Under classic turns, a node that could commit nothing said that it was ready

**How it showed.** One node lost the store's packets of over 1,400 bytes. Every write through it got 503 after 10 s, but `/readyz` gave 200 and it led Kafka partitions, whose producers waited as long as the fault lasted.

**The cause.** A node that cannot read a dedup index was only unfit, on the ground that another holder can commit its writes. Under classic turns there is no other holder.

**The fix and its cost.** Under classic turns such a node refuses writes, which also takes it out of Kafka's metadata and of a load balancer (`machine/reads.go`). It does so only while some peer is fit,
so that one table whose index no node gets cannot stop the cluster. The cost is that one very slow read sends a node's clients elsewhere for 10 s. After those it tries again, and while the fault lasts some writes wait for that once more.

**A bug in that fix.** A read that had been sent into an outage of the store timed out 8 s after its end, and the node then refused writes for 10 s more, which broke the 15 s. The simulator's seed 406 showed it,
and seeds 25 and 739 with edits. Such a read now counts for nothing, however it ends (`TestAReadThatWasSentIntoAnOutageMayTimeOutAfterIt`).
In seed 9271 the second copy of a hanging read counted as a new failure (`TestTwoCopiesOfAReadThatHangsCostOneRefusal`).
In seed 649 with deletes and alterations the outage was too short for the store to count as lost. A read now starts no refusal if probes were late too (`TestAReadThatHangsThroughAShortOutageCostsNoRefusal`).
In seeds 5398 and 6568 with deletes and alterations, one read or one load of a long tail was late and then arrived, and the node still refused writes for 10 s. A refusal now ends then, unless another read is late (`TestARefusalEndsWhenItsReadIsDeliveredAfterAll`).

**The tests.** `TestUnderClassicTurnsANodeWithoutItsReadsRefusesWritesWhileAPeerIsFit`, and the case `kafka-node-with-bad-store-link-holds-producers`.
