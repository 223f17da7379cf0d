# A restore on a copy of the store outranked the store's own history

**How it showed.** A tester restored once with the former `--store`, and then with the right one and `--overwrite`. That exited 0 with 1 of 21 rows, although the version log was whole.
A fresh backup that was restored into the catalog of a rehearsal also left 1 of 21 rows, without a word, although all had been checkpointed.

**The cause.** Whatever followed a restore outranked all that came before it, on the grounds that the restore had dealt with that. Nothing checked that it had been made on this store.

**The fix.** Each restore leaves a note under `restores/`, whose name says how far it has seen. The catalog, and so each backup, lists the notes of the restores that it comes from.
A store that lacks one of them and has nothing later is an old copy, and all is as before. If it has gone further, that catalog or backup is passed over, and the store's own history is kept.
That is named as a loss, unless no node has used the catalog. If only the pack stores show that the store has gone further, the restore is refused, and asks for an empty catalog.

Reading the code found two twins, which are now named as losses too. A backup whose tail had only a checkpoint was never found to have forked, as when a rehearsal's copy takes the place of a lost store.
Nor were two histories with no restore between them, which come of nodes that run on copies of both the catalog and the store.

**The tests.** The cases `restore-after-one-on-a-copy-ignores-the-log` and `restore-into-the-rehearsals-catalog-goes-back`, and `internal/maintain/backup/lineage_test.go`.

**The cost.** A folder in the store and a setting in the catalog, which earlier releases ignore. A restore makes up to six more LISTs, two PUTs for each restore so far, and a look at the history for each manifest.
A rehearsal's catalog needs `--accept-loss` even if its nodes took no write. So does a backup of a restored cluster, if the store has lost both objects of a note.

**What it does not cover.** A restore by an earlier release has left no note, and is trusted as before. A fork with no restore is seen only in a backup, in a manifest, or in the log from the newest source's epoch on.

## Holes in that fix

| how it showed | the cause | the fix, and its tests |
| --- | --- | --- |
| A tester rehearsed while the real nodes were down, and then restored over the rehearsal's catalog. A trial delete or drop took the real rows, without a word. | A store whose nodes are down cannot go further, so it passed for an old copy. | Nothing tells the two apart. Following a source that nodes have used on another copy is now named as a loss, and is refused if the given backup is of this store's history. The case `a-rehearsal-while-the-nodes-are-down-outranks-the-store`, and `TestWhatWasUsedOnACopyIsNotFollowedSilentlyByAStoreThatStoodStill`. |
| Reading the code found a twin, with no node: the rehearsal's copy is incomplete, and its restore gives rows up. | The same. | The note says that the restore had losses, and the same rule applies. `TestWhatARehearsalGaveUpOnAnIncompleteCopyIsNotGivenUpSilently`. |
| With pack stores, a tester restored on an old main store and then on the right one. That left none of 21 rows. | The note counted the packs, which outlive the main store, so the first restore seemed to have seen everything. | The note also has the main store's last marker, and that decides. The case `with-pack-stores-a-restore-on-an-old-store-outranks-the-right-one`. |
| The case `restore-after-one-on-a-copy-ignores-the-log` failed once, with a refusal and no loss. | Its nodes were killed before they had left a later marker. | Packs in the main store count as markers do. `TestPacksInTheMainStoreShowThatItHasGoneOn`. |

**The cost.** Two more LISTs. If the store really is a copy from before the last restore, `restore` needs `--accept-loss`, and with `--overwrite` it takes no backup from before that restore.
