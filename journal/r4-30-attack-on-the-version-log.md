# Five faults of the version log

An attack on [the version log](r4-30-lost-catalog-costs-the-last-writes.md) found these. Each test failed before its fix.

| how it showed | the cause | the fix, and its test |
| --- | --- | --- |
| After `pack-stores move` the catalog was lost, and `restore` gave up all five writes since the last checkpoint. | The move left `stamps/` behind, where nothing read or deleted them. | It takes them along. `TestAMoveOfPacksTakesTheVersionLogAlong`. |
| No stamp came at all, so every write would get 504, if the catalog needed over 1 s for the versions' parents. That is one call for every 64 tables that a watch sees for the first time. | The lookup ended with the pack that waited for it, and the next pack began anew. | It goes on by itself, once for each version. `TestAPartComesAlthoughTheCatalogTakesLongerThanAnyPackWaits`. |
| `restore` failed for all tables, also with `--accept-loss`, if a table that an earlier restore had called `restored.table_N` had just been renamed or dropped. | No version tells of that name, so the manifest had the old one. | A rename or a drop says what the table was called. `TestTheLogMayRenameOrDropATableThatARestoreHasRenamed`. |
| A second restore from one backup named a gap in a whole log, and gave up an acknowledged write. | The first had made the version of a checkpoint anew, and a manifest from before a restore was never continued. | It is, if the log starts with the checkpoint of that very manifest. `TestTheLogContinuesAManifestThatARestoreHasLanded`. |
| A table could start from the root of another, whose id a restore had given out again, and which a sleeping node logged afterwards. | The first root that was read last won. | That from after the latest restore wins. `TestAFirstRootFromBeforeARestoreGivesWayToALaterOne`. |

**The cost.** A move also copies the stamps of the last few epochs.

**What held,** by reading. A node that sleeps through a restore can't write `logged`. A watch on a lagging member only comes late, and what it misses by a trim is in a manifest.
The log has what the history has, and no value of a row. The other readers of packs go by a write's offset and length, and the count of rows cuts the log off.

**A sixth, found by reading.** A table that was in no backup, and had lost all its objects as well as the catalog, came back empty from its note without a word. It looks like one that never had a version.
A restore now names both, and so needs `--accept-loss` for an empty table that is newer than the backup, as it did before there was a log (`TestATableWithoutVersionsComesBackFromItsNote`).

**A seventh.** Pack stores gave a second copy only to the packs that tails refer to, so a part of the log could be down to one copy until its checkpoint.
After the rows, mending now copies each pack whose name says that it has a part (`mendLog`, `TestThePartsOfTheVersionLogAreCopiedAgainAfterEachLossOfAStore`).
When a store returns or a cluster starts, that costs one more listing of each store, and a GET and a PUT for each such pack with one copy, also if it is no longer needed.
A copy that races with garbage collection stays until the next round. As with rows, two disks that are lost before the copy is made still take a part with them.

**The attack on the seventh** found two faults. The log was not mended at all if mending the rows ended a suspicion, since it gave way to that change of the list (`TestTheVersionLogIsMendedWhenASuspicionEnds`).
And a part counted as safe on two stores that might both be on old disks, where rows get a third copy. Both now follow one rule, and only a copy that passes its checksum is spread
(`TestTheOnlySoundStoreGetsASoundCopyOfEachPartOfTheVersionLog`). That costs the third copies. By reading, a part that comes back after its deletion is garbage again, and a restore passes over an abandoned history's parts however many copies they have.
