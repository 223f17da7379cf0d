# A longer epoch erased dropped tables and deleted rows early

**How it showed.** A tester lengthened `--epoch-length` as documented, and left `--erase-within` alone. Seconds later a dropped table was erased, and an earlier version had lost its deleted row.
From 30 s to 2 minutes, every table dropped over 32 hours before would have gone.

**The cause.** The epochs that had passed were counted at the present length. Reading the code found four more of the kind:

- A shorter epoch erased dropped tables and deleted rows days late.
- Any change of either setting moved the periods of erasure. A list of deleted rows knows only when its first was deleted, so its last could go almost at once, even with a longer `--erase-within`.
- A restore brings back the backup's settings, or none, although the epochs since may have been shorter.
- A Kafka batch that had landed in an erased table could be taken for newer than the drop, and land again.

**The fix.** A past epoch counts at the length that it had, and for nothing if that is unknown. The catalog's new setting `calendar` (`table.Calendar`) has those lengths, and changes in one transaction with the settings.
A restore notes that it knows none since its newest source. A node that has not read the present calendar can neither join nor advance the epoch.
Rows that were removed before the last change or restore are all due one period after it.

Keys, the readers' grace and the lateness of requests are plain numbers of epochs, which nothing converts. Across a change they last at least as long as with the shorter length, as documented.

**The cost.** No existing stored form changed, and earlier releases pass over the new setting. Where the time is unknown, erasure waits:

- After a restore, a dropped table stays longer by the backup's age. Without a backup or the old catalog, its time begins again.
- All tables with removed rows begin a round at the same time, one period after a change or a restore. One of those keeps the deadline, but each further one within that period begins the wait again.
- After a restore, a Kafka producer from before an erased table's drop, which has written nothing to the next table of that name, can be refused records that it made before the restore or in the epoch after it.

**The tests.** The case `a-longer-epoch-erases-a-dropped-table-early`, `TestADroppedTableIsKeptForAsLongAcrossChangesOfTheEpochLength`, `TestDeletedRowsAreKeptForAPeriodAcrossAChangeOfTheSettings`,
`TestARestoreCountsOnlyTheEpochsWhoseLengthItKnows` and `TestEachChangeOfTheSettingsEndsAnEra`.
