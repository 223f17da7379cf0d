# An outage made rejects of updates of primary keys

**Found by** the second independent test of the doors, with real Debezium.

**How it showed.** Twenty statements each moved one row with a large value while the node was down. Afterwards some new keys were rejects.

**The cause.** Each batch needed a delete that another had, and a batch lands whole. The node gave up after 30 s.

**The fix.** A batch that is next in its partition knows which rows its deletes will take, even if it can't land yet. It now hands those over to the batches that wait for them (`kafka/moves.go`).
One node leads all of Debezium's partitions for a table, so the batches meet. Nothing is stored, and after a node's failure the retries work it out again.

| option | verdict |
| --- | --- |
| Take the old key's present row on giving up | A change of the large value may be in one of the waiting batches. A reject would become a silent wrong value. |
| Land the creation as pending, and let the delete complete it | It needs a stored form for pending events. |
| **Remember the deletes of refused batches** | Chosen. We had first ruled it out, since a delete may be behind the refused batch. But of all the partitions' next batches, the one whose last need is earliest in the source's log finds all its deletes in the others. So some batch can always land. |

**The tests.** `real-debezium-outage-makes-rejects-of-single-key-updates`, `TestBatchesThatNeedEachOthersDeletesAllLandWithTheirValues` and `TestABatchThatIsAheadOfItsPartitionHandsNoRowOver`.
The case also held once with 400 rows, three nodes and no schemas.

**The cost.** One node parses all of a table's events, and serves the consumers of those topics. That was not timed. It keeps up to 64 MiB of handed rows for up to a minute.
A creation whose delete never comes is still a reject after 30 s.
