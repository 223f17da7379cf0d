# The history has other offsets than a topic that has moved

**Found by** the independent record of all clients. It is open. A producer and a consumer had the offset 2000000, and the history with `offsets=true` had 0.

**The cause.** The history shows the table's own offsets, to which each topic adds its shift.

**No fix was tried.** A batch's name has only a digest of its topic and its token's owner together, and several topics with different shifts can lead to one table. So the history would have to store the topic or the shift.

**The test** `the-history-has-other-offsets-than-a-moved-topic` is expected to fail.
