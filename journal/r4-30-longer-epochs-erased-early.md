# A longer epoch erased dropped tables and deleted rows early

**How it showed.** A tester lengthened `--epoch-length` as documented, and left `--erase-within` alone. Seconds later a dropped table was erased, and an earlier version had lost its deleted row.
From 30 s to 2 minutes, every table dropped over 32 hours before would have gone.

**The cause.** The epochs that had passed were counted at the present length. Reading the code found four more of the kind:

- A shorter epoch erased dropped tables and deleted rows days late.
- Any change of either setting moved the periods of erasure. A list of deleted rows knows only when its first was deleted, so its last could go almost at once, even with a longer `--erase-within`.
- A restore brings back the backup's settings, or none, although the epochs since may have been shorter.
- A Kafka batch that had landed in an erased table could be taken for newer than the drop, and land again.

**The fix.** A past epoch counts at the length that it had, and for nothing if that is unknown. The catalog's new setting `calendar` (`table.Calendar`) has those lengths, and changes in one transaction with the settings.
A node that has not read the present calendar can neither join nor advance the epoch.
Rows that were removed before a change or a restore are all due one period after it.

Keys, the readers' grace and the lateness of requests are plain numbers of epochs, which nothing converts. Across a change they last at least as long as with the shorter length, as documented.

**The attack.** A tester found a hole in the first form of this fix, and three bugs that it had caused:

- An upgrade from `08d015a` with a longer epoch still erased early, because there were no old settings to end an era with. With `--change-settings`, the epochs before now count for nothing.
  So they do without it, if the new length is over the default and no node runs.
- A restore counted no epoch since its backup, so an ordinary one kept a dropped table past its deadline. For the same reason it refused an idle Kafka producer's new record.
  A node now leaves a note under `shorter-epochs/` before it shortens the epochs. A restore counts at the backup's length up to the first such note, another restore, or the store's last marker.
- Each change or restore began the wait of all removed rows again. They now wait from the end of their own era, so eras of the same length are no longer joined.

**The cost.** No existing stored form changed, and earlier releases pass over the new setting and the notes. Shortening the epochs needs the store.
The first start after `08d015a` takes 3 s longer with epochs of over 30 s. All tables with removed rows begin a round at the same time, one period after a change or a restore.

**Still open.** Both are known issues.

- Where the length of epochs is unknown, erasure waits, and an idle Kafka producer from before an erased table's drop can be refused records that it made before the restore. To guess the length could erase early. (`TestARestoreWithoutABackupIsExpectedToCountNoPastEpoch`)
- A change during the upgrade is not seen without `--change-settings`, if the upgrade is a rolling one or the new epochs are of 30 s or less, because `08d015a` stored neither setting. Taking every upgrade for a change would make every cluster miss its deadline.
  In a rolling one it would also erase early, since old nodes go on adding to the lists of the era that has ended. (`an-upgrade-with-an-undeclared-longer-epoch-erases-early`)

**The tests.** The case `a-longer-epoch-erases-a-dropped-table-early`, `TestADroppedTableIsKeptForAsLongAcrossChangesOfTheEpochLength`, `TestDeletedRowsAreKeptForAPeriodAcrossAChangeOfTheSettings`,
`TestARestoreCountsOnlyTheEpochsWhoseLengthItKnows` and `TestEachChangeOfTheSettingsEndsAnEra`.
From the attack: the cases `an-upgrade-with-a-longer-epoch-erases-early`, `an-upgrade-to-long-epochs-erases-early`, `a-restore-keeps-a-dropped-table-past-its-deadline`, `a-restore-refuses-an-idle-producers-new-record` and `changes-of-the-settings-hold-erasure-off`,
`TestAChangeFromNoSettingsLeavesThePastUnknown`, `TestARestoreCountsTheEpochsSinceItsBackupUntilTheyMayHaveBeenShorter` and `TestFurtherChangesOfTheSettingsNeitherHoldErasureOffNorHastenIt`.
