# Debezium's snapshots mislead truncates and moves

**Found by** the independent test of the fixes for truncates and late events. The last release had both faults. [A third](r6-a-truncate-left-the-parents-snapshot.md) has an entry of its own.

## A blocking snapshot gave a move another row's value

**The cause.** The snapshot is ahead of a lagging stream, and no event is taken to precede a snapshot's row. So the move's delete takes the old key's later row.

**The fix.** If the new key's last row is from a snapshot with a later time than the move's, the placeholders get that row's values. A key can't be created while it has a row, so that snapshot had seen the move.
A first version also asked for a higher `lsn`, and changed nothing: real Debezium gave the blocking snapshot the `lsn` of the first one.

**The tests** are `real-debezium-blocking-snapshot-gives-a-move-another-rows-value` and `debezium-move-behind-a-snapshot-keeps-its-value`. It costs no further read.

A snapshot after a restart of Connect can also see a move that is later than its own time. The old key then has no row, and the move and all later updates were rejects.
So a move without an old row takes its own key's row too, if that is a snapshot's. The test is `real-debezium-key-update-during-a-second-snapshot-freezes-its-row`.

**What is left.** If the stream deletes the new key's row first, as when two rows swap keys, the move still goes by the old key. `debezium-swap-behind-a-snapshot-swaps-values` is expected to fail.
To reject such moves was not built. It would take whole rows out of the table, and by the word of Connect's clock alone.

## A truncate misjudges an incremental snapshot (open)

Such rows have no `lsn`, so they go by the order of landing. `debezium-truncate-misjudges-an-incremental-snapshot` is expected to fail.

**The attempt, which was undone.** They were given a place by their time, and that case held. But by Debezium's source, that is the time at which Connect sends the row, while a truncate has that of its commit.
With such events from a stream that lags by 30 s, a row from before a truncate outlived it even when both landed in order, which is right today. Lag is far more common than overtaking.
