# A new column stopped PyIceberg's appends and followers

**How it showed.** [Withholding outdated files](r4-31-pyiceberg-filters.md) was attacked. After any new column in a table of over 32 MiB, PyIceberg's first read failed, even if the renewal took a second.
Its appends failed too, and an incremental read could never pass that point. An emptied table was withheld until its deleted rows had been rewritten.
And a node that did not own the table paused its renewal for an epoch whenever the owner's checkpoint came first.

**The cause.** The whole manifest list was withheld, which every statement opens, and no load waited.

**The fix.** PyIceberg now gets the real list with one more manifest, which does not exist and counts as the base's. A scan or a delete fails at it. An append keeps it unread, and the commit passes over it.
An incremental read opens only the manifests of appends. On a table of up to 1 GiB, a request waits up to 20 s for the renewal. Only files that still have a row count, and a renewal that was overtaken tries again at once.

**The cost.** That wait, which appends share, and one more PUT for each snapshot while a table has too many outdated files. A node of an earlier release refuses an append onto such a list.

**The tests.** `test_pyiceberg_appends_to_and_follows_a_large_table_whose_files_are_withheld`, `TestALoadWaitsForARenewalThatEndsSoon`, `TestOutdatedFilesWithNoRowLeftAreNoReasonToWithhold` and `TestARenewalGoesOnAfterTheOwnersCheckpointHasOvertakenIt`.

**The attack.** A table of 200 MiB got four new columns beside three depots, and was loaded through each node, and through all at once. Each first load answered rightly, in 3.5 to 4.5 s.
A DELETE of DuckDB's spanned each renewal, and took exactly its rows.

A second attack killed the node four times while a load waited for its renewal. The first load after each restart resumed it, and scans and a follower were right.
Reading showed that a commit has given up its place before its answer waits, and that an append passes over the missing manifest only if its path is the table's own. It found [one snapshot that was not withheld](r4-31-new-columns-over-old-files.md).
