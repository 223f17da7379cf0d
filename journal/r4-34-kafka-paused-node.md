# Open: a paused node holds Kafka producers for their own timeouts

**How it showed.** With default settings, records that were sent after a paused node's eviction waited up to 33 s with Java's producer, and 62 s with librdkafka.

**The cause.** The paused node's kernel keeps the connection open, so the producer waits for its request to time out. Only then does it send elsewhere.

**Why no node can fix it.** Take an idempotent producer that sent a batch to that node just after it stopped. The batch is now only in the producer and in that node's socket, so no other node can land it.
The partition's later records must not land before it. The protocol has no message by which one broker can answer, or ask again for, a request that went to another. Only a reset from the paused machine would do.

Records that are sent later could be spared if the producer asked for new leaders. Hanging up on it at the eviction was tried: that freed Java in one run of three, and librdkafka in none.
A producer picks the broker that it asks, and may pick the paused one. Giving each producer one leader would make the wait rarer, but no shorter.

**What helps.** The example in [the Kafka page](../docs/kafka.md) now sets timeouts of about 5 s. With them, the longest wait in four runs was 5.2 s for Java and 6.5 s for librdkafka, and every record landed once.

**The tests.** The case `kafka-paused-node-holds-producers`, which is expected to fail, and `holds-short-timeouts-free-kafka-producers`.
