# Beside a damaged file, changes brought a deleted key back

**Who found it.** An independent check of the clients' record.

**The cause.** A read with `after` [looks up the deleted rows that may have beaten a late one](r6-changes-kept-a-deleted-keys-late-row.md), and passed over any damage there, so that a lost pack can be given up by a delete.

**The fix.** Only damage to rows that are still in packs is passed over. A damaged data file fails the read.

**The test** is `a-damaged-file-brings-a-deleted-keys-late-row-back`. It costs nothing.

**What is left.** A record does not say whether its delete gave up a version. So a damaged pack can still hide a winner that an ordinary delete has taken.
