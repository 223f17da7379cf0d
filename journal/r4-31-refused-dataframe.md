# An overwrite that was refused lost rows when it was run again

**How it showed.** Spark kept a DataFrame of a table, a row arrived, and an overwrite from that DataFrame [was refused](r4-31-overwrites.md). Run again as it was told, it landed and took the row.
And without `turntable.write`, a `REPLACE WHERE` that had found no rows in a kept DataFrame, or in Spark's cache, took rows that it had never read.

**The cause.** A refusal excused all earlier loads, as if a statement that is run again always read again. And an overwrite with no rows looks like a DELETE of whole files.

**The fix.** Java's client reports each scan if the catalog lists that endpoint, which `/iceberg/rw` now does. A node notes the version with the client's other notes (`iceberg/clients.go`).
A refusal now excuses nothing after the client's last scan. And Spark's DELETE with a condition begins with a scan, so a commit that drops some files is refused if they have rows from after the last one.
A report may be lost, so one only ever adds a reason to refuse. A client without any is judged as before.

**The cost.** A session that has read a table must read it again before a refused overwrite lands, even one from elsewhere. The refusal says so.
A scan with an `admin` token costs two reads of the catalog and up to one PUT, and such a commit up to four more listings. A DELETE of whole files waits up to 2 s for its report, looking again meanwhile, and is refused if that is lost. Earlier releases ignore the notes.

**The attack** found that the last scan was missed after 20,000 earlier ones, so that a session which had run for days was refused its DELETEs of newer files. The newest versions are now listed first (`TestTheLastScanIsFoundAfterVeryMany`).
And the refusal of an overwrite with no rows did not say that it takes a new read.

**The tests.** `test_an_overwrite_that_is_run_again_from_the_same_dataframe_loses_no_row`, `test_a_cached_replace_where_that_finds_no_rows_spares_another_threads` and `test_an_overwrite_from_a_kept_dataframe_with_no_rows_takes_none_that_it_never_read`.
`test_a_session_that_has_never_read_the_table_is_refused_only_once` and `test_a_delete_of_whole_files_takes_rows_that_an_earlier_select_has_not_seen` guard what must still land.

## What the reports did not mend

A report names no statement, so any new scan excuses an old DataFrame. [That is still open.](r4-31-what-is-left.md#wrong-answers)

We also tried refusing every commit whose client had scanned a later version than the commit's target, and took that out again:

- The DELETE with a subquery still missed its row. It had matched nothing, so its commit had no file whose folder names a target.
- The cached MERGE still doubled the other thread's row.
- A plain UPDATE got 409 because another thread ran a SELECT, which breaks promise 5 anew.
