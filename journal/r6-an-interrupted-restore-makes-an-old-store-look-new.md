# An interrupted restore made an old store look new

**Found by** the independent test of the fixes to restores.

**How it showed.** A restore with `--accept-loss` on an old snapshot was interrupted. The next, with the right `--failed-at`, named no loss, and left 1 of 16 rows.

**The cause.** The first restore's marker counted as evidence that nodes had used the store until then.

**The fix.** The markers of unfinished restores are no evidence.

**The test.** The case `an-interrupted-restore-makes-an-old-store-look-new`.

**What it costs.** A restore that is run again needs `--failed-at` or `--accept-loss` again, if the first run did.
