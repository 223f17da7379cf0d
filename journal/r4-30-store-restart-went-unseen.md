# A snapshot of the store passed behind a proxy, or if it lacked only a checkpoint

**How it showed.** The store restarted on a [snapshot of the last moment](r4-30-store-snapshot-of-the-last-moment.md) behind a proxy, and took writes. So did a snapshot that had every pack but not the last checkpoint,
whose table could then not be read.

**The cause.** A node checked the store only after all its connections had ended. A proxy keeps them, and a machine that dies closes none. And the catalog named only packs.

**The fix.** The bundled store draws an id at each start, and takes no change from a node that has not checked it under that id. Any other store but Amazon S3 is checked after each upload, before each delete, and before
an absence counts (`store/restart.go`). There a stamp does not excuse a missing pack, since a proxy may have held the stamp's upload back until the snapshot was up.
The catalog also names the last manifest or part, and an empty spare that is stored before its swap tells a lost object from an old store.

**The cost.** One more PUT for each checkpoint and each engine's commit that adds rows. On another store than those two, each upload is followed by a read of the catalog and one or two GETs, beside its HEAD,
and nothing counts as stored while the catalog is down. If such a store loses the very last write's pack within 2 s, it is taken for a snapshot, and needs that pack or a `restore --overwrite`.
`--trust-catalog` turns all of this off. Format 4: the key `store-object`, the folders `spares/`, and the header `Turntable-Start`.

**What is left.** The catalog names only the last swap's pack. If that swap was held up, its pack may be older than the snapshot, which then passes although it lacks another write's.
Naming the pack with the highest key moves the gap to an upload that was held up. Only a list of every pack since the marker would close it, and a node cannot ask for hundreds of objects after each upload.
`store-snapshot-passes-behind-a-late-swap` shows it, and is expected to fail. Reads of what the snapshot lacks fail, and the right disk has it all.
What is left to try: let each swap list its objects under a key that the next marker clears, and look for all of them only at a node's start and after a restart of the bundled store.

**The tests.** `TestAStoreThatMayHaveRestartedIsCheckedBeforeAnyChangeCounts`, `TestAStoreThatLacksTheLastManifestOrPartAndItsSpareIsOld`, and the cases `store-snapshot-behind-a-proxy-takes-writes` and
`store-snapshot-without-a-checkpoint-takes-writes`.
