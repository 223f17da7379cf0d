# A restore followed an interrupted one on another copy of the store

**Found by** the independent test of the fixes to restores.

**How it showed.** A restore with `--accept-loss` was interrupted on an incomplete copy. The next, with `--overwrite`, the sound store and a backup, advised `--accept-loss`, which left 0 of 5 rows.

**The cause.** An unfinished restore's catalog was never doubted, since that restore had asked already. But it may have asked about another store.

**The fix.** Such a catalog is trusted only if this store has the note that its restore began.

**The test.** The case `a-restore-follows-an-interrupted-one-on-another-copy`.

**What it costs.** The second restore is refused, as after a finished one, and needs an empty catalog.
