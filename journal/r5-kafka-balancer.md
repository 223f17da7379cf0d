# A balancer frees Kafka producers from a paused node

**The problem.** A paused node held Java's producer for 33 s and librdkafka for 62 s. [No node can end that wait](r4-34-kafka-paused-node.md), but whatever holds the other end of the connection can.

**The choice** is stock HAProxy in TCP mode, which asks `/readyz` and shuts a failed node's sessions. A front of our own would be one more process to pause, and more code.
A Kubernetes Service stops new connections but leaves the open ones.

One check of a second would turn a slow cluster into one that is down. So the nodes are listed twice, and the second list, with 5 s, is used only while no node passes the first.
That fallback has no test.

**Measured** once, on a busy machine, with Java, kafka-python and librdkafka with and without idempotence, at 4,000 records a second over TLS:

| the busiest node is | longest wait |
| --- | --- |
| paused | 3.7 s |
| silent | 3.8 s |
| killed | 0.3 s |
| drained | 0.5 s |

All 109,616 records landed, those of idempotent producers once and in order.

**The cost.** Each producer sends through one node at a time. A closed session makes a producer without idempotence retry, which may double a batch.
