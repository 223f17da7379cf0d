# Kafka's producers that never leave a silent zone

After [run m](../r7-the-hour-with-faults.md) collapsed, the peak day's producers were changed to leave a silent node, and to queue behind an overdue batch. Real producers do both, so the peak day keeps them.

But no fault test then had the harsher ones in numbers. `holds-kafka-producers-that-never-leave-a-silent-zone` gives each depot such a producer, at 1,500 writes a second on six nodes, and pauses a zone.
It has run m's producers and fault, and not its size: that run needs twelve machines, and has not been repeated.
