# A read with `after` showed a late row of a deleted key

**Who found it.** The independent test of keyed tables. A key had a row, then a late one that lost, and was deleted. `after=0` had no row of it, and `after=1` had the loser.

**The cause.** The keys of deleted rows were read with the read's own `after`.

**The fix.** In a table with `newest_by`, the read also fetches the keys of earlier rows, if any row has landed between `after` and their removal.
If such a row has been erased, and one that it may have beaten is still stored, the read gets 410. Keys that are lost to damage are passed over, since deleting their version is the cure for that.

**The tests** are `changes-after-a-version-keep-a-deleted-keys-late-row`, and the model-based test, whose model had the same fault.

**What it costs.** Such a read takes one more look at the catalog, the manifest, and the keys of the removed rows.
