# A table that was made during a backup lost its names

**Who found it.** The independent test of the operator's tools. Tables were created while `backup` ran, and later erased. After a restore with that backup, a reader of an old table carried on in the new one of its name, and a repeat landed there.

**The cause.** A creation takes an id in one transaction, and makes the table in the next. A backup between the two has the id and no table. The restore took that for a table that was erased before the backup, whose names the backup has, and did not read the erasure's note.

**The fix.** The restore reads every such note. It uses one whose table gave up a name too late to have been erased before the backup began.

**The test** is `TestABackupWithOnlyTheIDOfAnErasedTableMayBeOlderThanIt`. The script that first showed the bug passes too, but is not kept, since it depends on a race.

**What it costs.** A restore with a backup makes one request for each erased table, as one without does.

**An empty or damaged note** has no epoch to go by. The restore now says that it does not know the table's names if the note is younger than the backup, and the backup has no name that the table gave up. Always saying so would have nodes refuse new producers after each restore of a cluster with an earlier release's empty notes. That can still happen on a fresh copy of the store, where every note is young, as it does without a backup. The test is `TestADamagedNoteOfAnErasureCostsNamesOnlyIfTheBackupMayBeOlderThanTheTable`. An old disk of the catalog has no time of its own, so only its names count. No test covers that.

**The same mistake was in `leaveOut`.** If such a table had lost its manifests, the restore left it out "as before", and named no loss. It now names one if the table has had a checkpoint since the last restore, which a table that a restore left out cannot have had. The test is `TestATableThatWasMadeDuringTheBackupIsNotLeftOutSilently`. By reading, such a table still looks like a failed creation if it has no checkpoint's object, and the store has also lost its first root.
