# A group that had read everything showed a large lag

**Found by** the independent test of the doors. On a keyed table with three busy keys, a librdkafka group seemed 56,889 rows behind.

**The cause.** [librdkafka gets no control batches](r6-a-closing-consumer-skipped-records.md), so it stays at a quiet partition's last record. Beyond 65,536 later rows, each partition was given a sixteenth of them.

**The fix.** The estimate now reads the keys of the first and the last 65,536 of those rows, and scales up what is unread there.

**The test** is `a-caught-up-librdkafka-group-lags-for-ever`.

**The cost.** That read. A partition whose only unread rows lie between the two samples is shown without a lag.
