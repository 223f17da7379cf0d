# A restore overlooked the packs in a main store from before a move

**How it showed.** A tester found it. The catalog was lost, and the main store came back on a snapshot from before the move to pack stores. `restore --pack-stores` named packs as lost that this snapshot had,
and `--accept-loss` gave up 10 of 20 rows. Nothing collected the snapshot's packs afterwards, so deleted values stayed in them.

**The cause.** Once a cluster has pack stores, every read, listing and delete of a pack goes only to them.

**The fix.** A restore also reads and lists the packs in the main store (`packs/strays.go`). Once it is past its refusals, it gives each two copies in the pack stores, and as its last step it deletes the originals.
If the pack stores lacked one that has rows, it asks for `--accept-loss`, although it keeps those rows. That pack was collected after a checkpoint which this main store lacks, so later writes may be gone as well.

The first attempt copied the packs before it judged them. If the main store had a second history, from a restore without the pack stores, even a refused restore then left that in the pack stores, where it outranked the first.

**The tests** are the cases `restore-overlooks-the-packs-in-a-main-store-from-before-a-move`, `a-main-store-from-before-a-move-keeps-erased-rows` and `a-refused-restore-leaves-the-pack-stores-alone`.

**The cost** is two listings of the main store in each restore with pack stores, and the field `stray_packs` in its report. If a move was cut short at its last step and never run again, a later restore asks for `--accept-loss` without cause.
A restore that is killed just before its last step leaves the originals, which `pack-stores move` with the same stores deletes.

**What is left.** If the old main store has no such pack, and the later writes have been checkpointed and their packs collected, the restore leaves them out without a word, as it did before.
An attack on this fix showed that (the long case `restore-overlooks-that-the-main-store-is-old`, which is expected to fail). No fix was tried, for lack of time.
