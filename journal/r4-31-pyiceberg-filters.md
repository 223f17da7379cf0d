# PyIceberg's filters were wrong after an alteration

**How it showed.** After a float was widened, `x > 0.999999999` missed a row. `n < 5000000000` matched the nulls of a former int, and `s != 'a'` all rows from before `s` was added.

**The cause.** PyIceberg applies a filter to each file's own columns, on any Iceberg table. No metadata can prevent that.

**The fix.** A base lists copies, in today's columns, of the files that lack a column or have a narrower one (`iceberg/outdated.go`), and a new column makes a base due.
It costs each base of such a table those copies, of up to 32 MiB, until compaction has replaced the files. No format changes.

**Larger tables** were at first listed as they were. There DuckDB was wrong too: `x > 0.999999999` missed the 1 in a file of floats, and its DELETE and UPDATE choose rows by the same filters.
Now such a base is marked, and an engine that it would mislead misses a manifest, with a name that says to load again later. The node that was asked then
writes those files anew, as erasure would (`maintain/renew.go`). A load does not say what its filter is, so all reads fail alike.

**It costs** one rewriting of the older files for each added or widened column, but only of a table that such an engine then loads. Until that is done, PyIceberg and Polars can neither scan it nor delete from it,
and DuckDB cannot use it after a float was widened. [A load waits for that, and appends go on.](r4-31-withheld-too-much.md) A base has two new members, which earlier releases ignore.

| other option | why not |
| --- | --- |
| Copy them in the load too. | Every base would write the whole table again, and a load has five minutes. |
| Plan PyIceberg's scans on the node, which then sees the filter. | It is a setting of the whole catalog, and the request does not name the snapshot that was loaded. An overwrite would read one version and replace another. |
| Rule files out by their statistics. | PyIceberg consults none for `!=`. |

**A column that has only nulls** has no bounds to show its width, so a large table kept such a file, and `unset != 5000000000` matched all its rows. The base and the renewal now read its footer (`scan/narrower.go`).
It costs each node that read once for each such file and alteration, in a table that has been altered, and a load fails while one of those footers is unreadable. The test is `test_pyiceberg_filters_a_large_table_whose_widened_column_has_only_nulls`.

**What is left** is an incremental read, which gets the files as they were appended (`test_pyiceberg_filters_an_incremental_read_from_before_an_alteration`). It makes no request of its own, so a node knows neither its range nor its filter. Two ways were tried by hand, and neither was built:

- Withhold the snapshots from before the alteration, which was tried by rewriting a load's answer. The wrong read then fails, but so does one with no filter, and a follower that is behind never gets those rows.
- Put copies in today's columns in the place of their files. The read is then right. But time travel to a snapshot opens the same files as an incremental read of it, and after a widening it fails on them
  (`test_no_file_serves_both_an_incremental_read_and_time_travel_after_a_widening`). So no listing makes both right there. For an added column copies could serve both, but each alteration would have to write up to 256 snapshots anew, of which the oldest is the whole table.

**The attack.** Some 370 random steps of alterations, statements, large deletes and checkpoints, with filters in three engines after each, gave no wrong answer.
Older files of a widened decimal are not copied, and PyIceberg raises an error there for a constant beyond the old precision.

**The tests.** `test_engines_filter_a_large_table_after_an_alteration`, `test_pyiceberg_filters_rows_from_before_an_alteration`, and the case `pyiceberg-filter-is-wrong-after-an-alteration`.

**An attack on the footers and the withheld append,** by reading, found no wrong answer. DuckDB should get that append's error if it travels to the very millisecond of its version.
