# librdkafka never reached the end of a changelog

**Found by** the test of faults that were reported in other systems.

**How it showed.** A stream processor reads its changelog until its position is the end that it was told. That end lay beyond the last record after an expiry, after a last tombstone was erased,
in a topic that was made again, and after a promotion. So the processor never started.

**The cause.** Other clients cross such a gap by a control batch. librdkafka gets none, and ListOffsets told it the same end as them.

| option | verdict |
| --- | --- |
| Send it a control batch after all | When it closes, it commits past records that it has fetched and not handed on. That is a loss. |
| Never erase a partition's last tombstone, as Kafka never cleans its last segment | It mends one of the four, and keeps a key past the deadline of erasure. |
| **Tell it the end that it can reach** | Chosen, for managed topics, which changelogs are. |

**The fix.** `ReachableEnds` searches back from the end with the plans that a fetch uses. A partition ends after the last record that it finds, or else where it starts.

**The tests** are the three cases `librdkafka-never-reaches-the-end-of-*`.

**The cost.** Unless the partition is empty, or only appends have followed its recent last record, the question reads the history and a few rows. That was not timed. After 10 s it gives the ordinary end.
The end can now fall, which it never does on Kafka. By its source, Quix Streams refuses a local state whose offset is not below the end, unless that is 0. So if a changelog's last record was a tombstone that has been erased,
its state must be cleared once. It then restores, where a restore never ended before. That was read, and not run.
