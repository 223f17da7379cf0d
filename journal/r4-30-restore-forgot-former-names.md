# A restore forgot which tables had had a name

**How it showed.** A write's answer was lost, its table was renamed, and another took the name. After a lost catalog, with a backup from before the rename, the repeat landed in the second table too.

**The cause.** A repeat is looked for in the tables that the catalog has noted for its name. The version log brought the rename back, but the notes came from the backup alone.

**The fix.** A restore makes the missing notes anew (`backup/former.go`).

- It searches the history of each table whose generation has changed, from the head back to the first alteration after the backup.
- An erased table has no history, so erasure now keeps its names in `dropped-tables/ID.erased`.
- A table that the restore itself renames to `restored.table_ID` is noted too, and its history shows the name that it had.
- The search ends where the history is trimmed, or after a million versions if their keys have expired. A table that was erased by an earlier build, or on a full store, has left no names. In these cases the restore marks *all* names as forgotten
  up to that time. A Kafka batch from before then is refused, unless a table has it or an earlier batch of its stream.

**The twins.** Each kind of key in the catalog was gone through, by reading.

| keys | after a restore |
| --- | --- |
| the order of `former/` | **Was wrong.** Of two tables that were dropped under one name in one epoch, an undrop took the one that the backup had a note of. That order is now marked as unknown (`unordered/`), and the undrop asks for a generation. |
| `released/`, and revisions | **Were wrong.** Revisions start anew, so `Turntable-Revision` guarded nothing: a late request could create a dropped table again, or revoke a later token of the same name. The number now tells the restore too. One from before it gets 409 `overtaken` for any token, and for a name that a table has given up. |
| `serial`, for Kafka's producer ids | An id has its epoch and waits for a stamp, and the restore's epoch is above every stamp's. |
| `id-base` and `id-counter` | Ids go on above all that markers, notes, objects and the log show. Only the id of an empty table whose note failed, from the last 2 s, can be given again. |
| `root/`, `version/`, `name/` and `group/` | They are replayed. Generations, retention rules, the epochs of drops, and the names of writes and of engines' commits are in them. The notes of `load` are in the store, under the table's id. |
| `view`, `epoch`, `format-reached/` and `store-marker` | They start above what the store has seen. |
| `gc-mark/`, `landed/`, `logged`, `log-gap/`, `epoch-age`, `store-start` and the heartbeats | They are dropped, which delays garbage collection or has tails logged again. |
| the settings of pack stores and of engines' metadata | The first come from `pack-moves/`, and the second are made again. |
| tokens | Revoked ones stay revoked. New ones are lost and named, which is a known issue. |
| namespaces | **Still wrong.** They and their properties are as in the backup, so a dropped one is back, empty (`TestALostCatalogIsExpectedToUndoOtherChangesThatAreNoVersions`). A missing note does not prove a drop, since earlier releases left none. |

**The cost.** A restore reads some history of each altered table, and one object for each table that was erased since the backup. Erasure reads the catalog once more, and a table's names outlive it in the store.
After a mark for all names, engines get drawn ids for snapshots, and a kafkajs producer from before the mark is refused on a partition that it has not written to yet, because its batches do not tell their age.
Format 4: the keys `unordered/` and `forgotten//`, and the content of `ID.erased`. Earlier builds ignore all three.

**The tests.** The cases `a-restore-forgets-which-tables-had-a-name` and `a-restore-forgets-the-names-of-an-erased-table`, `former_test.go` in `backup`, `TestARestoreMakesUpNoOrderOfDrops` and `TestARequestFromBeforeARestoreTakesNoNameThatMayHaveChangedHands`.

**An attack** found nothing. On real processes, a creation with a `Turntable-Revision` from before its name's drop got 409 after one restore and after two, with a backup and without, while other names and fresh revisions got 201.
Each test of a twin failed with its fix taken out: the order of drops, the revisions for tables and for tokens, an erased table's names, and the note and the history of a table that the restore renames.
