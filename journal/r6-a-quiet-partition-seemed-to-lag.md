# A group that had read everything showed a large lag

**Found by** the independent test of the doors. On a keyed table with three busy keys, a librdkafka group seemed 56,889 rows behind.

**The cause.** [librdkafka gets no control batches](r6-a-closing-consumer-skipped-records.md), so it stays at a quiet partition's last record. Beyond 65,536 later rows, each partition was given a sixteenth of them.

**The fix.** The keys of up to four million rows are now read. Beyond that, the estimate reads 65,536 at each offset and at the end, and scales up what is unread there.
A first version always sampled, and its independent test got a lag of 0 for 50,000 unread rows.

**The tests** are `a-stuck-partition-shows-no-lag` and `a-caught-up-librdkafka-group-lags-for-ever`.

**The cost.** That read, which was not timed. Beyond that bound, a partition whose only unread rows lie between the samples was shown without a lag, [which has been fixed](r6-a-sampled-lag-was-zero.md).
