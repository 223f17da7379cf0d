# Alterations of different columns conflicted

**Found by** a review of the promises.

**How it showed.** An engine's new column got 409 because another had been added, or a property set, since its load.

**The cause.** An engine sends the whole schema that it wants, and a node compared that with today's.

**The fix.** An admin's load notes its schema in the store. A commit that was made for an earlier one is compared with that, and its new fields get the next ids. It lands unless the history since has touched one of its columns or names.
To compare just the two schemas would not do: a late repeat would land again after its change had been undone.

**What failed.** The noted schema lacks units and keys, so a change to such a column was told that it did not exist. Those now come from the table (`overtaken-alteration-is-told-that-its-column-does-not-exist`).

The independent test of the doors found that Spark's `mergeSchema` writes its files with the id that it has asked for, so its values landed in another's new column (`spark-merge-schema-writes-into-anothers-new-column`).
Its request is that of `ALTER TABLE`, so Spark's new fields are never given other ids. They get 409 again if another field has been added since the load.

**What it costs.** One PUT for each schema of a table that such a token loads, in each node and ten epochs. It needs format 6, since an earlier release could refuse one try while another lands.

**What is left.** Apache's compatibility kit demands the 409 of Java's library (`testUpdateTableSchemaConflict`), and an unknown client may rely on the id that it chose. So this is for PyIceberg, DuckDB, and Spark with `X-Turntable-Cache-Enabled`.
By reading, Spark could still be told that its column has landed if another engine has sent the very same request, and that was given another id. That was not tried.

**The tests.** The first four in `test_overtaken.py`.
