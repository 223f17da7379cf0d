# An outage makes rejects of updates of primary keys (open)

**Found by** the second independent test of the doors, with real Debezium.

**How it shows.** Twenty statements each move one row with a large value while the node is down. Afterwards some new keys are rejects, which name the cause.

**The cause.** Each batch needs a delete that another has, and a batch lands whole. The node gives up after 30 s.

No fix was built. These were considered:

| option | why not |
| --- | --- |
| Take the old key's present row on giving up | A change of the large value may be in one of the waiting batches. A reject would become a silent wrong value. |
| Remember the deletes of refused batches | Partitions have different leaders, and the delete may be in a later batch, behind the refused one. |
| Land the creation as pending, and let the delete complete it | This could work, now that a late event loses. It needs a stored form for pending events, and something that completes a pair which landed at the same time. |

With Debezium's `PartitionRouting` to one partition the same case held, in one run. The manual now has those settings.

**The test.** The case `real-debezium-outage-makes-rejects-of-single-key-updates` is expected to fail.
