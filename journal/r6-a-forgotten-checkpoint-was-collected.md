# A checkpoint that the catalog had forgotten went after its packs

**Found by** a review of [the journal](r4-30-full-store-kept-its-garbage.md).

**How it showed.** A store had room for a checkpoint, but for no marker after it, and its packs were collected. The catalog went back to just before it. Nodes accepted that, and deleted the only file with the rows.

**The fix.** Garbage collection spares a table if an unlisted manifest goes further than the table's own, and covers a write whose pack is lost. It logs that a restore is needed, which then loses nothing. Reads of those rows fail until then.

**Not chosen.** Keeping the packs until there is a marker, which kept full stores full.

**The test** is `a-forgotten-checkpoint-is-collected-after-its-packs`.

**The cost.** One GET for each unlisted manifest that is no older than the table's own.
