# After a restore, every table refused new producers

**Found by** the independent tests of the operator's tools and of the clients' record.

**How it showed.** A restore named no loss. From then on each new producer got 409 on every table, and every undrop or rename renumbered its table's offsets. A reader without a generation could carry on in another table.

**The cause.** Retention had trimmed one table's history. The restore [could not tell which names that table had had](r4-30-restore-forgot-former-names.md), and marked all names.

**The fix.** The checkpoint after an alteration keeps the table's former names under `former-names/`. An older table gets them from the catalog at its next checkpoint.
A field of the manifest was built first, but had to wait for `finish-upgrade`.

**The tests** are `a-restore-refuses-every-new-producer`, `a-trimmed-table-makes-a-restore-renumber-other-tables` and `a-restore-lets-a-reader-carry-on-in-another-table`.

**The cost.** One PUT for each such checkpoint, and one GET for each altered table that a node comes to own.

**What is left.** A restore without a later backup still leaves the mark if that object is lost, or the table has had no checkpoint since the upgrade.
Reads don't heed the mark, since `version=` and `after=` would then fail on every table for good (`a-restore-without-former-names-lets-a-reader-carry-on`).
