# Kafka's producers that never leave a silent zone

After [run m](../r7-the-hour-with-faults.md) collapsed, the peak day's producers were changed to leave a silent node, and to queue behind an overdue batch. Real producers do both, so the peak day keeps them.

But no fault test then had the harsher ones in numbers. `kafka-producers-that-never-leave-a-silent-zone-stall` gives each depot such a producer, at 1,500 writes a second on six nodes, and pauses a zone.
**It is expected to fail,** only for a wait of over 15 s. Batches through healthy nodes waited for 16.8 s, most likely behind their producers' earlier ones. All landed, once and in order.
It has run m's producers and fault, and not its size: that run needs twelve machines, and has not been repeated.
`batches-that-are-sent-ahead-of-a-missing-one-take-all-connections` has [a later form of the peak day's producers](r8-the-generator-near-the-limit.md), and fails too.

A second reading found only the stall excused. The case is much smaller than the run that it stands for, so it is not as strict as that.
