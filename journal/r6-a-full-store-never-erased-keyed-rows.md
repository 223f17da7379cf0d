# A full store never erased a keyed table's deleted rows

**Who found it.** The independent test that checks recorded requests. Twice `--erase-within` after a delete, an earlier version still gave all its values.

**The cause.** Erasure waits for the table's settlement. One with a grave needs a pack, which a full store refused.

**The fix.** A settlement is a removal, so [its pack may use the reserve](r6-a-full-store-refused-a-scattered-delete.md).

**The tests** are `a-full-disk-never-erases-a-keyed-tables-deleted-rows` and `TestAFullStoreTakesThePackOfARemovalThatBringsNoRows`.

**What it costs.** One more PUT for such a settlement on a nearly full store.
