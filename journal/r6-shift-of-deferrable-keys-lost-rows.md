# A shift of deferrable keys loses rows (open)

**Found by** the second independent test of the doors, with real Debezium.

**How it shows.** `UPDATE t SET id = id + 1` leaves one row of three.

**The cause.** Each key gets its new row's creation before its old row's delete, and a delete goes by the key alone.

**The attempt, which was undone.** A delete with the header `__debezium.newkey` left its key's row if the same transaction had created that over another, whose values were those of the delete's `before`.
It was stored as a copy of the row that stayed. The case held, but an independent test of the change found two new bugs, both with ordinary keys:

| new bug | cause | case, which holds again |
| --- | --- | --- |
| A row that was loaded again and then moved kept its old key too. | After a drop of the table, or a truncate of an incremental snapshot's rows, the insert looked like a creation over a row. | `real-debezium-move-after-a-reload-leaves-its-old-key` |
| An update of 10,000 keys took 88 s to arrive, where it had taken 6 s. | Each batch waited for its connection's earlier ones, and looked up its old keys. It was not profiled. | `real-debezium-update-of-many-keys-holds-up-the-stream` |

It also found three gaps. A row was still lost if Connect replayed two shifts of one millisecond, or if the row changed its Postgres partition, which is logged without that header. And the stored copy lacked the row's rescued fields.
Ordinary keys are far more common than deferrable ones, so the attempt did more harm than the bug.

**Ruled out, not built.** A `before` that differs from the row proves nothing, since without `REPLICA IDENTITY FULL` it lacks the old values. Nor does a creation over a row, since Debezium skips truncates by default.

**The tests.** The cases `real-debezium-loses-rows-when-a-deferrable-key-is-shifted` and `real-debezium-deferred-replacement-loses-its-row` are expected to fail.
`TestAShiftOfDeferrableKeysKeepsEveryRow` went with the code that it tested.
