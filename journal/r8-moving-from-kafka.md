# Moving from Kafka lost a compacted topic's keys, and doubled what sinks wrote

**Found by** the test that tries faults which people have reported in other systems, with the page's own commands.

**How it showed.** With `log.cleanup.policy=compact` in the broker's file, a topic arrived as `delete`, with a rule of a week. And after the move, a sink connector wrote all 100 of its lines again.

**Cause.** MirrorMaker copies no setting that comes from a broker's file, and by default it leaves out the groups `connect-*`, which hold the sinks' places. No step compared the two sides.

**Fix.** The page makes the topics first, from what `kafka-topics.sh` describes, which includes such settings. Writing them into the topics on Kafka would have worked too, but would change the cluster that is the way back.
It sets `groups.exclude`. Its last step before the programs move compares partitions, both settings and the groups' positions, and fails at a difference.

**Tests.** The cases `moving-from-kafka-makes-a-compacted-topic-expire` and `moving-from-kafka-makes-sink-connectors-write-everything-again`.
`test_the_page_on_moving_from_kafka` runs the comparison, and sees it stop at a changed setting and at a missing group.

**Cost.** One start of Java for each topic.
