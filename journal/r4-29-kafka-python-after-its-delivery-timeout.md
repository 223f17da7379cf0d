# kafka-python is stuck for good after its delivery timeout (open)

**How it showed.** A tester found it. The store was paused for 125 s, which outlasts kafka-python's `delivery_timeout_ms`. Records sent after that got neither an acknowledgment nor an error. None that was acknowledged is lost.

**The cause** is in kafka-python 3.0.12. When a batch expires while it is being retried, the producer gives up its id, but stays in a state in which it never asks for another.

**No fix was made.** The producer sends no request that a node could answer differently, and a node can't end an outage of the store. It was not tried against Kafka itself.

**The test** is the case `kafka-python-is-stuck-after-its-delivery-timeout`, which is expected to fail. It takes three minutes, so it is among the long ones.
