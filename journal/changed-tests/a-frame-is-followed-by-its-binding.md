# A stored frame is followed by its binding

`TestARowKeepsItsFrameAndItsNanoseconds` demands the exact bytes of a row's `KafkaFrame`. Those now end with [the binding](../r5-kafka-bindings.md), so it demands the same frame and then the binding's exact bytes.
It has no faults, and nothing else in it has changed.

Checked by someone who did not write the change: as strict. It still demands every byte.
