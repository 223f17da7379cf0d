# An incremental read lacked the oldest rows

**Found by** the third independent test of engines.

**How it showed.** Once a column's name had passed to another, PyIceberg's incremental read from the start had no row of the oldest snapshot. No release had this.

**The cause.** The list that [stops scans of such snapshots](r6-travel-by-another-column.md) left out the manifests of all bases. But a base that follows no rows is shown as an append.

**The fix.** The list has the manifest of every snapshot that is shown as an append of rows.

**What it costs.** Nothing.

**The tests.** The case `pyiceberg-incremental-read-lacks-the-oldest-rows`, and `TestAnIncrementalReadAcrossAnAlterationHasEachRowOnce`.
