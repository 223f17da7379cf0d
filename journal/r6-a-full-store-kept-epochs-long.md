# A full store kept the epochs long

**Who found it.** The case `packs-that-fill-the-store-can-never-be-checkpointed`, which failed in three of four runs on a crowded machine. After a restart with epochs of 500 ms, they still lasted 30 s, so no pack was collected in time.

**The cause.** Epochs get shorter only once the settings log has the change. If the store was full at the restart, it refused that part of the log.

**The fix.** Until a node has flushed the log once, its parts [may use the reserve](r6-live-copies-filled-the-store.md). Later ones may not, so new tokens can't use it up.

**The tests** are that case and `TestEpochsGetShorterOnlyOnceTheLogSaysSo`, whose store now has only its reserve.

**What it costs.** Nothing.
