# A snapshot of the store passed if the last swap had brought in an older object

**How it showed.** The store came back from a snapshot of 30 ms before, and was accepted without one manifest, under ordinary load. A case shows the same for an acknowledged write's pack.

**The cause.** The catalog [named only the last swap's objects](r4-30-store-restart-went-unseen.md), and objects do not land in the order in which they were stored. It never named a delete's marker.

**The fix.** Each swap lists its packs, and the last object of each checkpoint, delete and engine's commit, under a key of its own (`catalog/landed.go`). The next marker clears the lists.
The check runs when it did before, for every kind of store, and looks for all that is listed. A spare or a stamp still tells a lost object from an old store, and a delete's marker now has a spare too.

It need not ask for every pack of 2 s. A pack is named after a revision before it is stored, so it vouches for all that had landed by then. What remains is the objects that were on their way together with the newest pack.
If no pack vouches for the recorded marker, the check looks for that too, since a node that has been paused may still require an earlier one.

Reading the tables' tails would have needed no new keys, but is far too dear after each upload, which is when another store than the bundled one is checked.

**The cost.**

- A swap writes the names of its objects once more, in place of one name. The largest now counts as 127 of etcd's 128 operations. Each marker takes one more read of the catalog, and one more write unless the cluster is idle.
- If no marker can be recorded, each group keeps only the lists of 2,048 swaps: one row of them for packs, and one for tables' objects, so that writes to pack stores push no manifest out. At format 3 nothing is listed.
- One more PUT for each delete.
- On another store than the bundled one or Amazon S3, the read of the catalog after each upload returns up to 2 s of lists, and there is one HEAD for each pack that was in flight with the newest.
  With pack stores there is one for each checkpoint, delete and engine's commit of those 2 s instead. On a busy machine the check took 7 ms with 800 lists, 60 ms with the 8,192 that four groups keep at most, and 450 ms with those of 32 groups.
- Such a store was taken for a snapshot if it lost the very last pack within 2 s. That now holds for the packs in flight with it, too. So it does for the bundled store, if a crash has also left their swaps without a stamp.
- While no marker can be recorded, garbage collection keeps all that is listed.
- Format 4: the keys `landed/` replace `store-pack` and `store-object`.

**What is left.** Only what has landed is listed. [An object that has yet to land](r4-30-checkpoint-across-a-store-snapshot.md) is another matter.

**The tests.** `TestASnapshotIsOldWhateverTheOrderInWhichObjectsLand`, `TestAPackVouchesOnlyForWhatHadLandedWhenItWasNamed`, `TestASnapshotFromBeforeTheLastMarkerIsOldToANodeThatMissedIt`,
`TestTheListsOfLandedObjectsAreBoundedAndFitInTheLargestSwap`, and the case `store-snapshot-passes-behind-a-late-swap`.
