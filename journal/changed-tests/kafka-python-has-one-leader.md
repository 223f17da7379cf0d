# kafka-python's consumer has one leader

`TestKafkaPythonsConsumerIsNotSentAwayFromANodeThatItFetchesFrom` checked that nodes keep the partitions which that client has fetched. [That code has gone](../r7-kafka-pythons-leaders.md#it-came-back).
`TestKafkaPythonsConsumerHasOneLeaderAndLeavesItOnlyWithItsConnection` checks that no partition's leader ever gets another id, fetched or not, and that a node which refuses writes hangs up.

`TestKafkaPythonsConsumerLosesNoMetadataRequestInAnOutage` compared the leader's id with the serving node's. It now compares that id's address.
The case `kafka-pythons-loop-gets-records-twice-when-a-node-returns` is unchanged.

`TestABatchWhoseOrderCannotBeKeptIsRefused` had the limit of 4,096 topics as a number. It now takes the constant, which is 32,768.

The case `holds-whatever-a-request-stores-counts-against-its-quota` has gained an example for each of Kafka's admin requests, as it demands. Nothing else in it has changed.

A second reading found each replacement as strict, and the code of the deleted test gone. The groups' random test keeps its 300 seeds as they were, and has 200 more for old clients.
