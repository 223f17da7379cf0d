# A swap that was held up across a restart of the store landed without its pack

**How it showed.** A write was held up between its upload and its swap. The bundled store restarted on a snapshot from before that upload, which lacked nothing that had landed, and was accepted. The swap then landed, and the write was acknowledged.

**The cause.** That store is [checked once for each start](r4-30-store-restart-went-unseen.md), and only [for what has landed](r4-30-store-snapshot-behind-a-late-swap.md). Nothing kept an older object from landing afterwards.

**The fix.** A node notes the store's new start in the catalog before it checks the store. The catalog refuses a swap whose holder has not heard of the last note (`catalog/restarts.go`).
A holder that has heard of it first looks for the swap's objects whose names may be older than the note (`write/restarts.go`). So a swap lands either before the note, and the check finds its objects, or after a look at the new store.
If the look fails, the swap is sent so that it is refused. The entries with such objects are given up as unknown, and the others go into the next swap. All copies of a swap share one look.

Having the origin look before it acknowledges would have been less code. But the version would still have landed without its rows, and a repeat through another node would have been acknowledged as a duplicate.

**The cost.**

- One more comparison in each swap, which adds nothing to etcd's count of operations. One more read of the catalog when a node starts or the store restarts, and one write for each start of the store.
- After a restart, a holder may have one swap refused. The packs that were in flight get a HEAD. Other objects are named only after an epoch, so until that ends, a swap waits for one HEAD for each checkpoint, delete or engine's commit.
  If the store does not answer that within 1 s, those entries' outcomes are unknown.
- If the store restarts while the catalog is full, it takes no upload and confirms no absence until the catalog has room. Writes are refused then anyway, but this can fail an engine's load of a table.
- The key `store-start`, also at format 3. A holder of the release before does not heed it.

**What is left.** Another store does not tell of its restarts. There such a swap lands, is not acknowledged, and has the store refused at the next upload.
So it does on the bundled store if it comes before the note. That breaks no promise: the store is then a snapshot that lacks a landed write, and is refused like any other until the right disk is back.

**The tests.** `TestASwapThatIsHeldUpAcrossARestartOfTheStoreLandsOnlyWithItsObjects`, `TestOnlyTheEntriesWhoseObjectsAreMissingAreGivenUp`, `TestARestartOfTheStoreCastsDoubtOnAManifestThatIsNamedAhead`,
and the case `swap-after-a-store-snapshot-lands-without-its-pack`. `spec/restart.pml` models the condition.
It was also played on real processes with a paused holder, which depends too much on timing for CI. Four times of four, the write got 504 and its repeat landed.

**The attack** found [needless looks](r4-30-looks-outlasted-a-store-restart.md), and no lost or doubled write. A refusal for a restart is given only if the group's head has not moved, and the count never falls, so no copy of that swap has landed or can.
A restore clears the count, but every node then starts afresh. The simulator now has the condition (`TestSeedsWithRestartsOfTheStore`), and 6,000 seeds held. It fails if the refusal is left out, or if no entry is given up.
Sixteen kills of the store under load, half of them with pack stores, cost none of 13,942 writes its 200, and the longest waited 0.8 s.
`TestASwapAcrossARestartOfAnotherStoreGetsNoStampUntilTheRightDiskIsBack` shows what happens on another store.

A second attack, by reading, went through crossed notes, restores, and the lead with which each kind of object is named. It found nothing.
