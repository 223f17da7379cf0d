# Two moves behind a blocking snapshot take a later row's value (open)

**Found by** the independent test of streams, with real Debezium. Behind a snapshot, key 1 moves to 9, key 2 is deleted, 9 moves to 2, and 9 is inserted again. Row 2 ends with the later row 9's large value.
[The fix for one move](r6-snapshots-mislead-truncates-and-moves.md) had caused it.

**The cause.** The first move takes the snapshot's row of its new key, which is a later row. The second carries that value on.

**The attempt, which was undone.** A move went by its old key again if that key's row had landed before the snapshot's row of the new key, and was not itself from a later snapshot.
With made-up events, that mended this history and broke another: key 1 moves to 2 and on to 3, and the snapshot's row 3 lands between the two moves, as it may from another partition. Row 2 has the wrong value by then, and no stored row says that its value was filled in.
That history is now part of `debezium-move-behind-a-snapshot-keeps-its-value`.

**Why the earlier fix stays.** Without it, one move and a new row under its old key give a wrong value. This takes two moves, a delete and a new row under the key in between.

`real-debezium-two-moves-behind-a-snapshot-take-a-later-rows-value` is expected to fail.
