# A truncate left a row whose twins had come in one request

**Who found it.** A second reading of `real-debezium-truncate-of-many-partitions-is-rejected`, whose parent table had been left out of the snapshot. With the parent back, 3 of 13 runs failed.

**How it showed.** A truncate of a Postgres partition left a row of the snapshot, although [that had been fixed](r6-a-truncate-left-the-parents-snapshot.md).

**The cause.** A batch looked for its rows' twins once the connection's earlier requests had landed, and its own request's other topics. It took the twins in one topic to be in one Kafka partition.
But Connect's JSON key has its schema's name, which differs for the parent. With `RegexRouter` the twins came in two partitions of one request, and neither saw the other.

**The fix.** Once a request has shown two origins, each batch waits for all that the request has before it, in whichever topic.

**The tests** are that case, as its finder wrote it, and "both in one request and one topic" in `TestATruncateOfAPartitionTakesItsRowsThatASnapshotHasAlsoReadFromTheParent`, which failed in 4 of 5 runs without the fix.

**What it costs.** The batches of such a request land one after another. That was not measured. A request with rows of one origin is as quick as before.
