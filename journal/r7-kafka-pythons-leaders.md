# kafka-python yielded records twice when a partition moved

**How it showed.** In a rolling restart of four nodes, `for record in consumer` yielded an offset twice without a rebalance. The case `kafka-pythons-loop-gets-records-twice-when-a-node-returns` showed it in 5 runs of 5, after 2 to 9 restarts.

**The cause.** A partition moved from a healthy node to one that had returned. The client asked the new leader while its fetch still waited at the former one, and both answered. Its iterator moves the position only as it yields, so it took both answers.
A Kafka broker refuses a waiting fetch once it no longer leads. Apache's broker was not run, so this was not taken for the client's fault.

| option | verdict |
| --- | --- |
| Refuse a fetch of a partition that the node does not lead | A node does not know what it leads. That depends on the client, and on what its peers keep for it. |
| Leader epochs | The same, and all nodes would have to agree on them. |
| The new leader gives no records until the former fetch must have ended | Every new consumer would wait half a second for nothing. |
| Hang up on the client after each join | A wrong guess: partitions also move long after a join, when the client's oldest connection closes. |
| **Don't move a partition away from a node that the client fetches it from** | Chosen. `kept.go` did that already for producers without an id, so there is no new message. |

The fetched partitions are kept under another name than the topic's, so that a producer with the same `client.id` finds no rival in them.
A node that has begun to refuse writes is no broker any more, so it now also refuses a fetch that was waiting then.

**What it costs.** This client does not spread out to new nodes until it connects again. Rolling restarts gather its partitions too: after three of four nodes had been restarted twice, the fourth led 15 of 16, where it had led 4.
No record came twice in that run, nor in pauses of 1, 4 and 12 s. Consumers that share a token, a host and a `client.id` have the same leaders, so they spread out only once all of them have closed.

**What is left.** A node that is paused just as it answers may deliver that answer after the client has gone elsewhere.

**The tests** are that case, and `TestKafkaPythonsConsumerIsNotSentAwayFromANodeThatItFetchesFrom`.

## It came back

On a machine at a load of 100, that case showed one record twice after 37 restarts. Which gap it took is not known, since the nodes' logs were gone. Reading found several, and all depend on timing:
a first fetch that has not reached its node yet, a peer that says too late what it keeps, a node that has refused writes for a moment, and an answer that is on its way from a node which has just begun to drain.

The client's code has a rule that needs none. It has one fetch under way for each broker's *id*, and keeps a connection when that id's address changes.

| option | verdict |
| --- | --- |
| An id for each partition | Up to 64 connections for each consumer. |
| **One id for all partitions, with any node's address** | Chosen, in place of keeping fetched partitions. It also closes what was left above. |

The client would stay with a node that refuses writes, so that node hangs up at its next fetch, unless no other serves. The node is listed under its own id too, so that Metadata, whose loss can end this client, takes another connection.
**The cost** is that one consumer reads through one node, as behind a balancer. If that node is paused, all its partitions wait for the request's timeout, where before some did in every such pause.
`TestKafkaPythonsConsumerHasOneLeaderAndLeavesItOnlyWithItsConnection` replaces the test above.

**That broke the library's admin client,** which has the consumer's name and `client_id`. It looks a leader up in the brokers of an earlier answer, which had no topics and so no broker 1.
Listing that broker always would have it list one node's groups twice. Only this client asks for authorized operations, so such a request gets the real ids.
In a cluster of both this build and `4b71e2c3`, the case above showed one record twice after 19 restarts, since the two tell the consumer of different ids.
