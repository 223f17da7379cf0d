# A consumer missed a removal when another key's delete was erased

**Who found it.** The third independent test of keyed tables. For one period of erasure, a consumer's copy kept a key that had been removed.

**The cause.** Once a deleted row is erased, nothing tells which dead rows were of its key. So all rows of the next settlement were left out, removals too.

**The fix.** Removals are delivered, since none can bring a deleted key back. That holds for reads of changes with `partial=true` too.

**The test** is `a-consumer-misses-a-removal-when-another-keys-delete-is-erased`.

**What it costs.** One read of those rows' keys.

**What is left.** Superseded rows of other keys in that settlement are still left out one period early. The changes that superseded them are delivered.
