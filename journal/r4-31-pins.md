# A pin hid acknowledged writes from later statements

**How it showed.** With Spark's cache on, `refresh()` gave an old version, a TRUNCATE left an acknowledged row, and of two UPDATEs of different rows one failed.
PyIceberg with its token in a header got stale new loads. Its delete of nothing failed if another row had been deleted since its load.

**The cause.** A pin kept a client's table on one view, so that Java's own checks before a commit would pass. But it belonged to the loaded table, and not to a statement.

**The fix.** Every load shows the newest version, and the clients' checks find nothing to object to. Our manifests of deletes name no snapshot as the one that added them,
and a pinned load keeps the snapshot that was first read as an ancestor. Java's position deletes may then point into files that the head no longer has, whose row ids we read from the files themselves.
Conflicts are still decided by row ids, at the holder.

It costs a little availability. Spark works out a DELETE of whole files again on the head, and gives up by itself if a file there matches in part. A pinned load therefore puts off
showing compaction, but another reader's load may not. A pinned load after a commit also asks the holder whether that has landed. No format changes.

What is left: with its cache on, Spark makes no load before a statement, so its SELECT, UPDATE or DELETE of single rows works on the table as of its last commit. No catalog can change that.

**The tests.** `TestAPinnedLoadShowsTheNewestVersionWithItsViewAsAnAncestor`, `test_statements_land_though_their_files_and_snapshots_go_between_loads`, `test_a_truncate_takes_every_row_from_before_it`, and the cases
`spark-truncate-leaves-earlier-rows`, `spark-updates-of-different-rows-conflict`, `pyiceberg-new-load-is-stale` and `pyiceberg-delete-gets-a-conflict`.

**The attack.** It found that an overwrite with no rows [lost those that the pin used to hide](r4-31-overwrites.md). That is fixed, and a TRUNCATE is now refused where it would take them.

**A bug of this fix.** Each waiting load kept its table's columns, so 12,000 loads of a wide table took a node to 1.9 GiB. `TestIcebergLoadsThatAreNeverRead` showed that, and they now drop them first.
