# Engines' faults that no request shows

**Found by** the independent test of engines, and the test of the listed bugs.

A node gets an engine's loads, its files and its commit, but never its statement. In each of these, a right statement sends the same as the wrong one, or nothing is sent. A node could refuse the one only by refusing both.

| the wrong result | what sends the same | test |
| --- | --- | --- |
| PyIceberg's `delete("val = 'void' OR id = 3")` keeps row 3 if its `val` is null. It keeps every row that has a null in a column of the filter. | `delete("val = 'void'")`. Showing the column as required would make it drop the nulls that do not match instead. | `pyiceberg-delete-with-or-leaves-a-matching-row`, and `test_reference.py` on Apache's server |
| A micro-batch that is planned anew with as many other rows [is dropped](r6-micro-batch-with-other-rows.md). | The ordinary repeat of a batch whose values come from `uuid()`, or from a changing table. | `test_a_micro_batch_with_as_many_other_rows_is_not_dropped` |
| An overwrite of a part that was read as empty [replaces one small write](r6-overwrite-of-a-part.md). | An overwrite by a job that has read that write. The earlier read came through another load. | `test_an_overwrite_of_a_part_that_was_read_as_empty_loses_no_row` |
| Two overwrites whose filters match no row both stay, and so do two MERGEs or upserts that only insert. | [Two appends](r6-keyed-inserts-conflict.md), which must both land in a table without a key. | `test_an_insert_makes_the_same_commit_as_a_statement_that_found_no_row`, and `test_reference.py` |
| PyIceberg writes a null list of structs as an empty one. | A write of an empty list. | `test_pyiceberg_bugs.py`, without any server |
| A MERGE from a kept DataFrame brings deleted rows back. | A MERGE of those rows from any other source. | `test_reference.py` |
| A DuckDB transaction that creates a table lands in part. | The same statements, each by itself. | `test_reference.py` |
| Spark's cache misses new rows, and some of PyIceberg's filters match nulls. | No request is made. | `test_reference.py`, `test_pyiceberg_bugs.py` |

An isolation level that was chosen under `52f489f5` can't be kept by an upgrade, since that release did not store it. [The remaining conflicts](r4-31-what-is-left.md#conflicts) have their reasons there.
