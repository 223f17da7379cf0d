# Backdated batches, other databases' events and overtaking placeholders (open)

**Found by** a reading of the known issues for those that had neither an attempt nor a proof. Each has a case that is expected to fail.

**A backdated batch is refused after an erasure** (`kafka-backdated-batch-is-refused-after-erasure`).
An attempt had each node remember where it had last seen a stream end, and take a batch that begins there. The case held.
But a batch that had landed through a second node, and was repeated through the first after the erasure, then landed again. That brings an erased row back, which is worse than the refusal, so it was undone.
Only the erased table knew the stream's end, so a fix must store those ends for ever.

**Other databases' events go by landing** (`debezium-late-event-of-another-database-wins`).
An attempt made a place of MySQL's `file` and `pos`, and the case held. But places sort by time first, which suits Postgres's times of commit.
A truncate with an earlier time than an insert before it in the log then left that row, even when both landed in order. A truncate that has waited for a lock would look so, if its time is that of the statement's start.
All those events were made by hand. No test here runs another database, so we could not tell what its times mean, and undid the change.

**A placeholder overtakes its value** (`debezium-placeholder-overtakes-its-value`). Nothing was built, for this reason.
When the overtaking update lands, the node has had exactly the events that it would have if the other did not exist. So it must take the old value.
When the late one lands, the stored row is the same as that of an update which had set the old value again, and that must stay. So a repair needs a stored mark on each filled value, and a read for every batch.
