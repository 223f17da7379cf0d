# A batch's rejects hid a lag

**Found by** the independent test of clients. A group had read 1 of a batch's 100 rows, which came after 100 rejects, and its lag was 0.

**The cause.** The history does not say where in a batch its rejects are, so all were taken to be still ahead.

**The fix.** If that leaves nothing of the batch, the rows are counted. Where there are too many for that, the lag is at least 1.

**The test** is `a-lag-is-0-inside-a-batch-with-rejects`. **The cost** is a read of those rows.
