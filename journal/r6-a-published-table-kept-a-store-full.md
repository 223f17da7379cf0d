# A published table kept a full store full

**Who found it.** The independent test of the operator's tools. Three times `--erase-within` after a delete, all the table's files were still there, and no table took a write.

**The cause.** Garbage collection spares the files of the newest published snapshot, and a full store refused the next one.

**The fix.** What the publisher stores counts as [freeing space](r6-live-copies-filled-the-store.md), also when publishing is turned off. Its copies of the tail do not, since they would take the room of the checkpoint that makes them needless.

**The tests** are `a-full-disk-is-kept-full-by-a-published-table` and `TestAFullStoreTakesAPublicationOnceTheTailIsCheckpointed`.

**What it costs.** On a full store a publication waits for the table's next checkpoint. An engine's load of a changed table that is not published still gets 503 there.
