# A consumer of 400 tables got almost nothing

**Found by** the independent test of Kafka's clients.

**What was seen.** librdkafka got 24 to 103 of 400 records in 45 s, and Java none.

**The cause.** A node hung up on any Fetch of over 128 KiB, which is about 280 topics, and logged that only for debugging.

**The fix.** A Fetch or a ListOffsets is bounded and charged by the partitions that it names, which are counted before it is decoded. A request that is too long is logged as a warning.
A higher bound on bytes alone would have charged one Java consumer of 1,000 topics most of a small node's room.

**The tests** are `kafka-consumer-of-400-tables-gets-almost-nothing` and `TestReadRequestsAreBoundedByThePartitionsThatTheyName`.

**The cost** is one more pass over each such request.
