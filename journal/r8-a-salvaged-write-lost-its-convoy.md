# A salvaged write could no longer be replayed

- **Found by** a reading of [what an earlier fix had left](r7-a-lost-record-kept-other-tables-values.md).
- **It showed** in a table with a damaged record that has no copy. After two periods of erasure, a restore without a backup could only set that version's writes aside.
- **Cause.** Garbage collection salvaged the rows, and deleted the pack with its index. Only the index has the writes' names and their place in the lane.
- **Fix.** The table's own convoys are stored beside its rows, and read back, before the pack can go. A restore replays them like any others. They go once the table can be read again.
  A copy of the whole index would have needed less code, but it has the names and digests of other tables' writes, which must be erased.
- **Tests.** `TestALostRecordsConvoyOutlivesItsPack` and `TestARestoreWithoutABackupReplaysASalvagedWrite`.
- **Cost.** One PUT and one GET for each such pack, and one more listing of `salvage/` in a restore. That was not timed. Earlier releases pass over the new objects, so they need no format. A pack that one of those has deleted stays lost to a replay.
