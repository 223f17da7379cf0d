# A partitioned table's snapshot stalled on a slow store

**Found by** the independent test of streams, with real Debezium and a store that takes 0.6 s for a request. The snapshot stopped at about 1,000 of 6,000 events. The fix that lets twins find each other in two partitions of one topic had caused it.

**The cause.** Once a request had shown two origins, each of its batches waited for all before it. Some 64 commits in a row outlasted Connect's 30 s.

**The fix.** Twins have different origins, so a batch does not wait for those of its request that have the same single origin. A topic's batches land together again.

**The tests** are `real-debezium-snapshot-of-a-partitioned-table-stalls-on-a-slow-store` and `TestASnapshotsBatchWaitsOnlyForThoseOfAnotherOrigin`. In one run on a busy machine all events landed in 73 s. Before the regression they had taken 67 s.

**What is left.** Batches that each have several origins, as when a transform routes all partitions to one topic, still land one after another. That was not measured.
