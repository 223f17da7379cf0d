# A short outage ended kafka-python's consumers

**Who found it.** The independent test of Kafka's clients. A pause of the catalog or the store for 10 s ended all three, which outlive such a pause of Apache Kafka.

**The cause.** A node that refuses writes hangs up, so that clients ask another. kafka-python raises if a search for its coordinator and the next Metadata request both lose their connections.

**The fix.** A node knows that client by the name of its software. While no peer takes writes either, the node keeps its requests waiting, the sign-in too. If a peer does, the node answers Metadata for 5 s more, with the peers as leaders.

**What else was tried.** To answer FindCoordinator or Metadata and then hang up. The consumers still ended: their logs show no answer before the end of the connection. With the waiting alone, one still ended now and then: the end of an outage looks like a join, at which nodes dismiss their clients. That now spares these.

**The tests** are `a-short-outage-ends-kafka-pythons-consumers` and `TestKafkaPythonsConsumerLosesNoMetadataRequestInAnOutage`.

**What it costs.** A connection may wait for 40 s. A producer of kafka-python's with a client id of its own is treated alike.
