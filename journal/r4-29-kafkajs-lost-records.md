# kafkajs lost acknowledged records whenever a node stopped

**How it showed.** After one node of three was stopped, 18 of 22,400 records whose `send()` had succeeded were not in the table.

**The cause.** When kafkajs 2.2.4 retries a send, it deals the records out again, and skips each broker that has answered. Our metadata gave it several brokers, and moved partitions among them.

**The fix.** A client whose Metadata request is of version 6 or older, as kafkajs's always is, gets one leader for all partitions of all topics. The leader goes by the client's address and token, so all nodes name the same one.
One leader for every client would have been simpler, but Java's producer keeps only five requests in flight to a broker, and would have slowed for no reason.
The cost: such clients on one host with one token all send through one node.

**The tests.** `TestKafkajsIsGivenOneLeaderForAllTopics`, and the case `kafkajs-loses-acknowledged-records-when-a-node-stops`.

**The attack.** Six producers, with and without idempotence and keys, each sent to two topics at once while every node was killed twice. None lost an acknowledged record.
Idempotent ones without keys, or with several sends at once, met [another bug](r4-29-kafkajs-retries-differ.md).
