# Two of kafkajs's sends could each land in part, and block each other

**How it showed.** It was found by reading, as [what stayed open](r4-29-kafkajs-sends-took-each-others-numbers.md) for records with keys. A test with a write that is held back now shows the second send beginning beside the first.

**The cause.** After a lost answer, kafkajs gives the failed send's numbers to the next. The node looked those up, but saw only what had landed. If the first send was still landing, both went ahead, and each could win some partitions.

**The fix.** A request that may be kafkajs's reserves all its numbers at once, and first waits while a write of this node's has any of them (`kafka/reserved.go`). Then it is looked up as before.
Both sends come to the same node, since [kafkajs's partitions now stay where they are](r4-29-kafka-partitions-stay.md). This only delays or refuses, so it can't lose or double a record.

**The cost.** A repeat of a batch that is still under way waits up to 10 s with its connection unread, and is then asked for again.

**The test.** `TestASendDoesNotBeginWhileAnotherIsLandingUnderItsNumbers`.

**The attack.** A second reader found no fault by reading. Every way out of a request releases its numbers or passes them to a write, which always ends.
A request takes all or none, and holds none of its own while it waits, so two can't wait for each other.

**What stays open.** Two sends can still meet if the first goes on landing after its node has given up learning the outcome or has refused the producer for overload, or if it is read only after the second has itself failed in part. None of these was shown.

Records without keys are not helped (`kafkajs-fails-for-good-after-a-lost-answer`). One idea is untried. kafkajs deals them out in the order in which the metadata lists the partitions, and asks for metadata before each retry.
So a node that has found by how much a retry is shifted could turn that list until the retry equals the first try. Every node would have to know the shift, and any other send in between would spoil it.
