# Five faults of restores that are cut short, or lack only maintenance

An attack on [the version log](r4-30-lost-catalog-costs-the-last-writes.md) and on `restore` found these. Each test failed before its fix.

| how it showed | the cause | the fix, and its test |
| --- | --- | --- |
| `restore --accept-loss` was killed, the missing pack was put back, and `restore` exited 0 without that pack's rows. Forgetting `--pack-stores` at first would do the same. | The first run had stored the manifest of its repair. That reaches as far as the table did and lacks no object, so the second took it. | A repair that gives anything up ends in a version of the restore's own. Its manifest counts only once a catalog or a marker has that restore's epoch, and the restore that does finish deletes it. Nodes that go on with their old catalog soon pass that epoch, so a state that reaches as far and has lost nothing also goes before it. `TestARestoreThatWasCutShortHasGivenUpNothing` and `TestARepairGivesWayToAStateThatHasLostNothing`. |
| `pack-stores move` was cut short before its note and run again. The catalog was lost before a node had started, and `restore` did not know where the packs were. | The second run deleted the originals, and left no note. | Every run first notes the list that it finds. `TestAMoveThatIsRunAgainTellsARestoreWhereThePacksAre`. |
| A reader went on with `after=3` and its generation after a restore, and missed an acknowledged write, which had got version 3. | Version 3 had been an expiry. No stamp follows maintenance, and after 4 s a marker is evidence enough for a read, so the log lacked it. A compaction just after the backup did the same. | If nodes have run since the newest source, a table with a retention rule gets a new generation, and one with a later manifest than its own skips a version. The case `follower-resumes-past-a-lost-expiry`, and `TestARestoreDoesNotGiveOutTheVersionOfAnUnloggedCheckpoint`. |
| A table whose undrop was lost kept the deadline of its drop, which could be at once. Brought back again, it got the generation of its lost versions. | A dropped table got no new generation. | The restore brings it back and drops it again, by two versions of its own. `TestALostUndropCostsNeitherTheTableNorAReadersRows`. |
| After any restore, a move too, `Turntable-Generation` said that a table's rule had never changed. So a [late attempt](r4-29-late-attempt-undid-a-change.md) at its first rule could land. | The manifest lacked the count. | It has it, in a field that its root had already. `TestARestoreKeepsTheCountOfARulesChanges`. |

**The cost.** After a restore from a backup that nodes have outlived, requests with an earlier generation of a table that has a retention rule get 409, and its Iceberg snapshots get new ids.
Having every expiry wait for a stamp would have spared that, but not if its node died in between. A move with a backup from after the nodes stopped is as it was.
The values of a table whose undrop is lost stay for a whole `--erase-within` more.

**What held,** on real processes, in both modes of turns, with and without pack stores, and with one or three members of the catalog.

- Random appends, rejects, deletes, alterations, renames, drops and rules were followed by one or two restores, from no backup, an old one, or a snapshot of the catalog. Rows, rejects, columns and histories were the same.
- With `--trust-catalog`, or with one more object lost, every difference came with a refusal and a new generation.
- Tails that were too long for a catch-up took writes and deletes while parts were killed or paused. The catalog was then lost and the restore killed, again and again. Nothing that was acknowledged was lost.

**A later attack** broke the first fix. If the store had lost its newer rollback markers, a restore took a finished repair for one that was cut short, and so too a node's checkpoint that ended in a restore's version.
With an old backup and `--accept-loss` it then emptied the table and deleted that manifest, though it set a copy aside. Now a manifest is passed over only if a restore made it, and no catalog, marker, spare marker, pack or stamp has reached that restore's epoch.
If all of those are lost, the refusal names the manifest, and it is still set aside. No clock has a say. This costs a restore one LIST. The test is `TestARepairIsNotTakenForUnfinishedBecauseMarkersAreLost`.
By reading, a restore that dies between filling its catalog and leaving its marker still counts as cut short for a restore into another catalog. The first catalog must then not be used, as it may name a deleted manifest.
