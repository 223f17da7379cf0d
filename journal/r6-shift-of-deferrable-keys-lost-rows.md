# A shift of deferrable keys lost rows

**Found by** the second independent test of the doors, with real Debezium.

**How it showed.** `UPDATE t SET id = id + 1` left one row of three.

**The cause.** Each key got its new row's creation before its old row's delete, and a delete went by the key alone.

**The fix.** [The delete of a move](../internal/format/framed/overlaps.go) leaves the key's row if the same transaction has created that over another, whose values are those of the delete's `before`.
It is stored as a copy of the row that stays, so that a replay knows it.

**The cost.** A batch that updates a primary key waits for its connection's earlier ones, and looks up its old keys, as one with a placeholder does. It needs format 6.

**What is left.** A transaction with deferred checks can still lose a row, if it deletes one of two rows that share a key, updates the older, or moves the newer on. To see that, every event would need a read. The case `real-debezium-deferred-replacement-loses-its-row` is expected to fail.

**Ruled out, not built.** A `before` that differs from the row proves nothing, since without `REPLICA IDENTITY FULL` it lacks the old values. Nor does a creation over a row, since Debezium skips truncates by default.

**The tests.** `TestAShiftOfDeferrableKeysKeepsEveryRow`, and the case `real-debezium-loses-rows-when-a-deferrable-key-is-shifted`.
