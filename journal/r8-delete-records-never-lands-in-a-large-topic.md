# DeleteRecords never landed in a large topic

**Found by** the test of each new mechanism against each older operation. With 64 million records in 64 partitions, every try timed out after 25 s.

**Cause.** The purge searched the whole table once for each partition, and kept nothing when its time ran out.

**Fix.** `FindBelow` reads the partition's column once, and only below the highest offset. The purge lands in steps, so a repeat goes on where the last one stopped.

**Test.** `delete-records-never-lands-in-a-large-topic`. The request now takes under half a second.
