# A backup that spanned a restore made the next one lose writes

**Found by** the test of the operator's tools. A backup beside `restore --overwrite` saved 564 of 600 tables and exited with 0. A restore with it brought the others back empty, with no warning.

**The cause.** A backup read the tables first, and last which restore and history they are of. It took a wiped table for an erased one.

**The fix.** It reads the names of the restore and the history before and after. It fails if there has been a restore, since that may still be running, and begins again after a new history.

**The tests** are `a-backup-beside-a-restore-lacks-tables-and-empties-them-in-the-next` and `a-backup-that-spans-a-restore-makes-the-next-lose-writes-unseen`. The cost is two reads.

**What is left.** Nothing shows that a backup of an earlier release was taken in this way.
