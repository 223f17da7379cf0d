# A lost hint led readers to older snapshots

**Who found it.** The independent test of the operator's tools had it as a lead, which was then played.

**How it showed.** A published table's `version-hint.text` was lost together with the catalog. After the restore and a delete, the hint said 3, beside the older files 4 to 11.
A reader that goes on from the hint to the last number gets the deleted rows. No engine was run for that.

**The cause.** Only the catalog's pointer and the hint said how far the numbers had come.

**The fix.** Without a sound hint, a node lists the metadata files, and goes on from the highest.

**The test** is `a-lost-hint-leads-readers-to-older-snapshots`.

**What it costs.** One LIST in each round of a table that has no hint: before its first publication, and after its last.
