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

**What was left.** The catalog named only the last swap's objects, which may be older than a snapshot that lacks another write's. [A later fix](r4-30-store-snapshot-behind-a-late-swap.md) has that, and replaces the key `store-object`.

**The tests.** `TestAStoreThatMayHaveRestartedIsCheckedBeforeAnyChangeCounts`, `TestAStoreThatLacksTheLastManifestOrPartAndItsSpareIsOld`, and the cases `store-snapshot-behind-a-proxy-takes-writes` and
`store-snapshot-without-a-checkpoint-takes-writes`.
