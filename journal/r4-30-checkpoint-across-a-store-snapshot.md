# A checkpoint brought in a file that a snapshot of the store had replaced

**How it showed.** A checkpoint stored its data file. The store restarted on a snapshot that lacked only that file, and was rightly accepted. The checkpoint stored its manifest and landed, and the table could not be read.
Garbage collection would then have deleted the packs. A compaction's file waits for the next checkpoint, and an engine's first part for its last, so nothing had to be held up for this.

**The cause.** An object that had been stored was taken to be there still, but [the check of a store's age](r4-30-store-snapshot-behind-a-late-swap.md) covers only what has landed.

**The fix.** A checkpoint looks for its new files once its manifest is stored. Once the spare is stored, the manifest, the parts and a delete's marker are looked for too (`store.StillHas`).
If one is missing nothing is sent. Maintenance tries again, and a client gets 503.

**The cost.** One HEAD for each of those objects, 32 at a time. So a checkpoint waits for the store twice more, and a delete or an engine's commit once more. `--trust-catalog` does without.

**What was left.** An entry could be held up after its last upload or look, until the store had restarted on a snapshot and been accepted. [A later fix](r4-30-swap-across-a-store-restart.md) has that.

**The tests.** `TestACheckpointBringsInNoFileThatTheStoreNoLongerHas`, `TestAnEntryIsNotSentIfTheStoreNoLongerHasOneOfItsObjects`, and the case `checkpoint-across-a-store-snapshot-loses-its-file`.
