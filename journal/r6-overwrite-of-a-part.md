# An overwrite of a part removed a depot's row that it had not read

**Found by** the test of the listed bugs.

**How it showed.** A job read one depot's rows and overwrote that part. A row that had arrived in between was gone.

**The cause.** Only an overwrite of all rows was refused.

**The fix.** Any overwrite that takes depots' rows is refused unless the table allows it. That replaces the guess from Spark's reports of scans.

PyIceberg's `upsert`, and its transaction of a delete and an append, make the same commit as an overwrite, and must go on working. So a commit lands if each removed row has a successor, or if all are from one write and no fewer rows come.

**What it costs.** Some right overwrites now need the property. An upsert's files are read twice.

**A part that was read as empty.** A job that filled one replaced a write that had arrived there since. So that one write must now be from before the table's first load, which each publication passes on to the next.
That is not known of a published table, or once no engine has loaded the table for ten minutes, and the commit is then refused.

**What is left.** A read over HTTP is no load. And [some overwrites are upserts](r6-overwrites-passed-for-upserts.md), such as one that puts one row in the place of one.

**The tests.** The case `overwrite-of-a-part-removes-a-depots-new-row`, `test_an_overwrite_of_a_part_takes_no_depots_row_that_it_may_have_missed`, `test_an_overwrite_of_a_part_that_was_read_as_empty_takes_no_rows_without_successors` and `test_an_upsert_on_two_columns_replaces_depots_rows`.
