# An evolving topic's ends fell when its table came back

**Found by** the independent test of the Kafka fixes.

**How it showed.** Over a rename that the topic followed, or a drop and an undrop, a quiet partition's end went 0, 100, 0. Spark's stream stalled.

**The cause.** While no table had the name, every partition was given the whole table's end.

**The fix.** [Each keeps the end](../internal/server/kafka/fetch.go) that it has in the name's last table, unless that has been erased or higher offsets may have been given out.

**The tests.** The case `spark-stream-dies-when-an-evolving-topic-follows-a-rename`.
