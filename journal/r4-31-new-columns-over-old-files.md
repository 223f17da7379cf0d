# One snapshot had new columns over outdated files

**How it showed.** Rows arrived between the last load before an alteration and the first after it. PyIceberg travelled to their `append` by its id, and `s != 'a'` matched the rows from before `s` was added.

**The cause.** That append comes before the base which [lists copies](r4-31-pyiceberg-filters.md), so it has today's columns and the earlier base's files.

**The fix.** It is marked if a column was added or widened since that base. PyIceberg, and DuckDB after a float was widened, can then use it only for an incremental read, like the append before a delete.
It is never the current snapshot, no time leads to it, and the base after it has the same rows.

**The cost.** One more PUT for such an append, and PyIceberg's metadata tables that open every snapshot fail while it is listed. A snapshot has two new members, which earlier releases ignore.

**The test.** `test_no_snapshot_has_new_columns_and_outdated_files`.
