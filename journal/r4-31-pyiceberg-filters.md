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

What is left: an incremental read gets the files as they were appended. It makes no request of its own, so only withholding every snapshot from before an alteration would stop it, and that would end each follower at each new column. That has not been tried.
And statistics do not show the width of a column that has only nulls, so a large table keeps such a file. Reading the footers would find it.

**The attack.** Some 370 random steps of alterations, statements, large deletes and checkpoints, with filters in three engines after each, gave no wrong answer.
Older files of a widened decimal are not copied, and PyIceberg raises an error there for a constant beyond the old precision.

**The tests.** `test_engines_filter_a_large_table_after_an_alteration`, `test_pyiceberg_filters_rows_from_before_an_alteration`, and the case `pyiceberg-filter-is-wrong-after-an-alteration`.
