# kafka-go stayed with a cut-off node

**Found by** the independent test of the fixes. Groups got nothing for as long as the first node in their list was cut off from the cluster, but not from them.

**The cause.** Such a node hung up on FindCoordinator, so that the client would ask another. kafka-go always asks the first node that lets it sign in.

**The fix.** At that client's version of the request, the node names another at random, among those that have not said that they refuse writes. Any node that serves relays a group's requests.
To refuse the sign-in was ruled out, since [an outage of all nodes would then end the consumer](r6-an-outage-ended-kafka-go.md).

**The tests** are `kafka-go-never-leaves-a-cut-off-first-broker` and `TestANodeThatRefusesWritesSendsKafkaGoToAnother`.

**The cost.** The named node may be dead, and the client then asks again.
