# A table that was made during a backup lost its names

**Who found it.** The independent test of the operator's tools. Tables were created while `backup` ran, and later erased. After a restore with that backup, a reader of an old table carried on in the new one of its name, and a repeat landed there.

**The cause.** A creation takes an id in one transaction, and makes the table in the next. A backup between the two has the id and no table. The restore took that for a table that was erased before the backup, whose names the backup has, and did not read the erasure's note.

**The fix.** The restore reads every such note. It uses one whose table gave up a name too late to have been erased before the backup began.

**The test** is `TestABackupWithOnlyTheIDOfAnErasedTableMayBeOlderThanIt`. The script that first showed the bug passes too, but is not kept, since it depends on a race.

**What it costs.** A restore with a backup makes one request for each erased table, as one without does.

**What is left.** If that note is empty or damaged, the restore still takes the table to be older than the backup. By reading, `leaveOut` does the same for such a table whose checkpoints are all lost. No fix was tried for either.
