# A lost catalog cost the last writes

**How it showed.** Every member of the catalog lost its disk. A write that came after both the backup and its table's last checkpoint was in a pack, and `restore` could only name the loss.

**The cause.** A pack is stored before its swap, and had only rows: no table, no name, no order, and no word of whether the write landed. A stamp added only a revision.

**The fix.** A pack that gets a [stamp](r4-30-catalog-rolled-back-by-a-moment.md) now ends in the records of all versions up to it that are not yet known to be in the store (`write/versionlog`).
Its uploader takes them from a watch of the catalog, so they have landed, and the protocol and its messages are as they were. A log kept by the holders would have needed a handover, and would not have covered reads.
`restore` replays this *version log* on top of the backup or a checkpoint (`backup/log.go`). It stops at a gap and names that, and does not continue a history that an earlier restore has abandoned.
The log has records and first roots only, so no token and no value of a row. It is deleted with the packs. Garbage collection first saves the tail of a table that gets no checkpoint.
A table without versions comes back from the note of its creation, which now has its root, once the operator accepts that it is empty.

**The cost.** These are three runs each of `turntable bench --nodes 8 --cloud` at 3,000 writes a second. The machine was busy, so the waits say only that any difference is within its noise.

| for each write | before | after |
| --- | --- | --- |
| PUT-priced requests | 0.081 to 0.085 | 0.083 to 0.085 |
| bytes uploaded | 4,360 to 4,590 | 5,150 to 5,360 |
| calls to the catalog | 0.16 to 0.18 | 0.16 to 0.18 |
| bytes to and from the catalog | 480 to 490 | 870 to 1,040 |
| median wait, ms | 72, 86, 76 | 84, 67, 85 |
| p99, ms | 113, 174, 236 | 146, 100, 178 |

- A stamp now needs the catalog. A pack that is asked for one waits up to 1 s for its records, and a write that has landed gets 504 if no node can read them in time.
- A node that has stored no stamp for a minute first reads every table's head. After a restore or an upgrade, a table's first write [waits until its own tail is logged](r4-30-version-log-held-up-all-tables.md). A restore reads the end of each pack since the backup.
- Format 4: the log and its offset in packs' names, the catalog's keys `logged`, `log-gap/` and `log-filling/`, the folders `tails/`, and the contents of `created-tables/`. `--trust-catalog` turns the log off.

**What is left.** Tokens and empty namespaces that are newer than the backup are still lost with the catalog. So are these, which `restore` names:

- A table's versions from a part of the log that is lost too, and those after them.
- A version that was read but never acknowledged, if no stamp has followed it, and an empty table whose note could not be stored.

A restore cannot tell whether the log has lost its end, so it still counts the rows in packs. After a crash under load it therefore asks for `--accept-loss` although it keeps all that was acknowledged.

**The tests.** `log_test.go` in `backup`, with the seeded `TestALostCatalogCostsNoAcknowledgedVersion`, the tests of `versionlog`, `TestATailThatOutlivesItsLogIsSavedOnceAndKeptUntilACheckpoint`, the planted bugs `log-*`,
and the cases `a-lost-catalog-costs-the-last-writes`, `a-catalog-lost-under-load-costs-acknowledged-writes` and `random-damage-costs-only-what-was-lost`. The simulator has no model of the log, which is outside the machine.
`TestALostCatalogIsExpectedToCostNewTokensAndEmptyNamespaces` shows what is left. [A full store](r4-30-full-store-acknowledged-without-the-log.md) was dealt with later. [An attack](r4-30-attack-on-the-version-log.md) found five faults.
