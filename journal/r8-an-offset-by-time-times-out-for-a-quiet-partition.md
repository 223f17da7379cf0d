# An offset by time timed out for a quiet partition

**Found by** the independent test of limits.

**How it showed.** Beside 96 million newer records of another partition, every search took over 20 s.

**The cause.** The search went on until each partition had a record, although it knew where they end.

**The fix.** It ends at the last version in which a partition that is still open has a record.

**The test** is `an-offset-by-time-times-out-for-a-quiet-partition`.

**The cost.** A lookup in the history for each search, and for each batch in which it closes a partition.
