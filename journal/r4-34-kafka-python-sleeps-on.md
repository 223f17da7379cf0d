# Open: kafka-python sleeps on after an outage of all nodes

**How it showed.** After an outage of all nodes, a record was not acknowledged within 15 s of a node being ready.

**The cause.** kafka-python doubles its pause after each refused connection, up to 30 s and a fifth more at random.

**Why no node can fix it.** While it pauses, the producer has no connection and listens on no port, so nothing that a node does can reach it. The pause grows while no node runs, and no answer has a field that limits it.
Listing each node under several broker ids would give the producer more timers, of which the first to end would do. But in version 3.0.12 the requests for metadata have a pause of their own, which grows in the same way while all brokers are paused. That was read and not tried.

**What helps.** Set `reconnect_backoff_max_ms=1000`.

**The test.** The case `kafka-python-sleeps-on-after-an-outage`, which is expected to fail.
