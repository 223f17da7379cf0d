# A snapshot of the store from the last moment took writes

**How it showed.** The store restarted on a snapshot that had the recorded marker, but lacked three acknowledged writes. It took new writes and markers, and the right disk was refused from then on.

**The cause.** Markers are 2 s apart. What the snapshot lacked could not be told from a lost pack, which must not stop the other tables.

**The fix.** Each swap names its newest pack in the catalog. With [stamps](r4-30-catalog-rolled-back-by-a-moment.md), an acknowledged write leaves two objects, so a store that lacks that pack and
every stamp of its swap is old (`rollback.CheckLastObjects`). A node checks that at its start, and before its first change to a store to which it has lost every connection (`store/restart.go`).

**The cost.** One more put in each swap that has rows. After a restart of the store, a node uploads nothing until the catalog has answered once, and perhaps the store.
If the last pack is lost and its write got no stamp, within 2 s of a crash of the store or of all nodes, the right store looks old and needs a `restore --overwrite`.

**What was left.** Such a snapshot still passed if it lacked only a checkpoint's or an engine's objects, or if a proxy kept its connections to running nodes. [A later fix](r4-30-store-restart-went-unseen.md) has those, and no longer goes by connections.

**The tests.** `TestAStoreThatLacksTheLastPackAndItsStampIsOld`, `TestAStoreThatMayHaveRestartedIsCheckedBeforeAnyChangeCounts`, and the case `store-snapshot-of-the-last-moment-takes-writes`.
