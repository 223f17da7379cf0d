# One deleted topic broke kafka-consumer-groups

**Found by** the test of faults that were reported in other systems.

**How it showed.** The tool ended with a stack trace, and showed no group.

**The cause.** A group keeps a deleted topic's offsets, and listed them.

**The fix.** A request for all of a group's offsets leaves out topics and partitions that are not there. They stay stored, for a topic that is brought back.

**The test** is `one-deleted-topic-breaks-kafka-consumer-groups`.

**The cost.** Such a request reads the topics, and looks up each one's table.
