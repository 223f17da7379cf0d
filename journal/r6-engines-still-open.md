# Engines' faults that no request shows

**Found by** the independent test of engines, and the test of the listed bugs.

A node gets an engine's loads, its files and its commit, but never its statement. In each of these, a right statement sends the same as the wrong one, or nothing is sent. A node could refuse the one only by refusing both.

| the wrong result | what sends the same | test |
| --- | --- | --- |
| PyIceberg's `delete("val = 'void' OR id = 3")` keeps row 3 if its `val` is null. It keeps every row that has a null in a column of the filter. | `delete("val = 'void'")`. Showing the column as required would make it drop the nulls that do not match instead. | `pyiceberg-delete-with-or-leaves-a-matching-row`, and `test_reference.py` on Apache's server |
| A micro-batch that is planned anew [is dropped](r6-micro-batch-with-other-rows.md) if it is its query's last, has as many rows, and has the same values in a column that varies. | The ordinary repeat of a batch whose other columns come from `rand()`, or from a changing table. | `test_a_micro_batch_with_other_rows_is_refused_though_a_column_agrees` |
| An overwrite from an earlier read [replaces later rows](r6-overwrites-passed-for-upserts.md) if it brings one changed row for each that it removes. | An upsert of those rows. The earlier read came through another load. | `test_an_overwrite_of_a_part_that_was_read_as_empty_loses_no_row` |
| Two overwrites whose filters match no row both stay, and so do two MERGEs or upserts that only insert. | [Two appends](r6-keyed-inserts-conflict.md), which must both land in a table without a key. | `test_an_insert_makes_the_same_commit_as_a_statement_that_found_no_row`, and `test_reference.py` |
| PyIceberg writes a null list of structs as an empty one. | A write of an empty list. | `test_pyiceberg_bugs.py`, without any server |
| A MERGE from a kept DataFrame brings deleted rows back. | A MERGE of those rows from any other source. | `test_reference.py` |
| A DuckDB transaction that creates a table lands in part. | The same statements, each by itself. | `test_reference.py` |
| Spark's cache misses new rows, and some of PyIceberg's filters match nulls. | No request is made. | `test_reference.py`, `test_pyiceberg_bugs.py` |

An isolation level that was chosen under `52f489f5` can't be kept by an upgrade, since that release did not store it.

## The conflicts that stay

[Overtaken alterations](r6-overtaken-alterations.md) and [commits after a rename](r6-commit-after-a-rename.md) now land. For these, no code was written, because no one result is right.

| refused | why landing it can be wrong |
| --- | --- |
| A DELETE of a row that has been updated | `WHERE n = 1` and `WHERE v = 5` make the same commit in all three engines. After `SET v = 6`, the first must take the new row and the second must spare it. Without a key, nothing even says which new row that is. |
| An UPDATE of a row that has been updated | [Its new values depend on the old ones.](r4-35-same-row-conflict.md) |
| An UPDATE of a row that has been deleted | It must add nothing, while a MERGE, or a transaction that deletes and inserts, must still add its row. |
| A statement at `serializable`, after rows that may match | A reader can see the new row before the statement lands, and [then no serial order explains both](r6-serializable.md). That holds for a plain DELETE too. |
| Spark's overwrites, inserting MERGEs and TRUNCATEs | [Their source may be another version than their target.](r4-31-overwrites.md) |
| A statement on a key that has been written | [An INSERT looks like a MERGE that has not read that write.](r6-keyed-inserts-conflict.md) |
| A commit whose name another table has taken | After a rotation the rows belong in the new table. A job that rebuilds a table and swaps it in needs to hear of them. Apache's kit demands the 409 of an alteration. |
| Two alterations of one column or name | After a rename of `v`, `DROP COLUMN v` fails, and does not take the renamed column. |
| A request from before a restore, or on a lapsed view | Its ids may be other rows' by now, or the files that give its positions a meaning are gone. |
| A commit whose rows have been sent again | [It can't be told from the first run of that statement.](r6-late-commit-after-its-rerun.md) |
| A DELETE whose missing row has been erased | Erasure has taken the ids that would show whether it was updated. |

`test_statements_that_must_end_differently_make_the_same_commit` compares the commits of the first row, and of the delete with `OR` and the overwrite above.
