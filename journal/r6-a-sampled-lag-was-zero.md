# A stuck partition's lag could be 0

**Found by** a reading of [the fix for quiet partitions](r6-a-quiet-partition-seemed-to-lag.md), which had left it.

**The cause.** Far behind, a lag is estimated from some of the rows. If those had none of a partition's, the estimate was 0, and an alert would clear. By reading, the estimate from the first 100,000 writes had the same fault in any table.

**The fix.** An estimate that has left rows out is at least 1.

**The test** is `a-stuck-partition-far-behind-shows-no-lag`.

**The cost.** librdkafka stays at a quiet partition's last record. Once that is over four million rows or 100,000 writes back in a keyed table, the partition can show a lag of 1 although all has been read. To show 0 would take all keys since then, for each request.
