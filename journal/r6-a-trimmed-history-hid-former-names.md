# After a restore, every table refused new producers

**Found by** the independent tests of the operator's tools and of the clients' record.

**How it showed.** A restore named no loss. From then on each new producer got 409 on every table, and every undrop or rename renumbered its table's offsets.

**The cause.** Retention had trimmed one table's history. The restore [could not tell which names that table had had](r4-30-restore-forgot-former-names.md), and marked all names.

**The fix.** From format 6 a manifest keeps its table's former names, up to 256. An older table gets them from the catalog when it is next altered or trimmed.

**The tests** are `a-restore-refuses-every-new-producer` and `a-trimmed-table-makes-a-restore-renumber-other-tables`.

**What is left.** A restore without a backup still leaves the mark for a trimmed table that has had no such checkpoint, as before `finish-upgrade`.
