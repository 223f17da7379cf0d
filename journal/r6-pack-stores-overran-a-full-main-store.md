# With pack stores, writes overran a full main store

**Who found it.** The independent test that checks recorded requests, and that of the operator's tools. Hundreds of megabytes were acknowledged after the main store was full. A delete of all rows then freed nothing.

**The cause.** The store guarded its reserve by refusing packs, which went elsewhere. Their checkpoints used up the reserve, and erasure begins only in a checkpoint.

**The fix.** A node refuses rows for which the main store has no room (`internal/write/room.go`). It hears that room with each answer of the store, so at least once a second. Bundled pack stores say how many bytes of packs they have, and the node takes what their checkpoints need off that room.
At first a node that so refused every write no longer probed the store, and stayed ready on a disk that took nothing at all. Such a refusal now starts a probe.

**The tests** are `a-full-disk-is-overrun-by-writes-to-pack-stores`, `a-full-disk-cannot-be-emptied-with-pack-stores`, `TestAFullMainStoreRefusesRowsBeforeAnyUploadAndSaysSo`, `TestTheMainStoreKeepsRoomForTheCheckpointsOfPacksElsewhere` and `TestAFullStoreIsLostOnlyIfItTakesNoProbe`.

**What it costs.** A few atomic loads for each write. Writes resume up to a second later once there is room. The packs of other kinds of pack store are not counted, so there a backlog of over 160 MiB can still use up a bundled main store's reserve.
