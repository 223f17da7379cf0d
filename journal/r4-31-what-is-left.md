# What engines can still run into

Each row has a test in [test_known_issues.py](../test/readers/test_known_issues.py) that is expected to fail, unless it names another file.

## Conflicts

These break promise 5. Each changes nothing. A commit has values and positions, and not its statement, so a node cannot run it again: it can only refuse it, or risk a wrong answer.

| what is refused | why it must be | test |
| --- | --- | --- |
| An update of a row that was updated, deleted or expired meanwhile, or a delete of one that was updated. An overwrite updates all rows. | Landing both would double the row or bring it back, and dropping one would lose it. | `test_two_statements_on_one_row_both_land` |
| Spark's overwrite or inserting MERGE [beside other writers](../docs/reference/iceberg.md#sparks-overwrites), and without [two settings](r4-31-truncate-beside-appenders.md) its TRUNCATE or DELETE of whole files. Also after 20,000 noted loads. | [It may have read another version.](r4-31-overwrites.md) | `test_spark_replaces_rows_beside_a_depot`, `test_spark_overwrites_a_table_that_has_changed_since_it_read_it` |
| Spark's or PyIceberg's overwrite of an empty table, after another engine's commit. | Two overwrites would leave a mixture. | `test_spark_overwrites_an_empty_table_beside_another_engine` |
| Spark's DELETE of whole files, if a new one matches in part. | Java's client gives up before it sends anything. | `test_spark_deletes_whole_files_while_one_arrives_that_matches_in_part` |
| A delete or update on a view of over 21 to 31 epochs, or a commit whose version or files a restore has lost. | The files that give its positions their meaning have gone, or their ids are other rows'. | `test_a_slow_delete_lands` |
| A commit to a table that was renamed, dropped or replaced since its load. | The name that it gives, and for which its token has rights, is no longer that table's. | `test_an_insert_lands_in_the_table_that_it_loaded` |
| A change of columns after another alteration. | It sends a whole schema, in which the other's new column would look dropped. | [mostly fixed](r6-overtaken-alterations.md) |

## Wrong answers

In each of these, the requests are those of a statement for which our answer is right, or the node is not asked at all. An ordinary Iceberg catalog gives the same answers, or refuses whenever anyone else has written.

| what happens | it cannot be told from | test |
| --- | --- | --- |
| An overwrite from an earlier read loses the rows that arrived since. That is a read by another engine or, over 5 minutes ago, through another catalog; a DataFrame from over a week ago; or [a refused one](r4-31-refused-dataframe.md), once its session has read the table again or if the report of its scan was lost. | an overwrite from another source. Rows that a program holds carry no sign of where they came from, so the two make the same requests with the same files, and only refusing every overwrite would catch the first. | `test_an_overwrite_from_a_refused_dataframe_loses_no_row_after_another_read`, `test_an_overwrite_from_a_refused_dataframe_loses_no_row_without_the_report_of_its_scan`, `test_an_overwrite_from_another_engines_read_loses_no_row` |
| Without the property `turntable.write`, so does a refused DataFrame that has no rows and empties the table, when it is run again. | a TRUNCATE that is run again, which makes no scan. Refusing both until a new scan would fail `test_a_truncate_takes_every_row_from_before_it`, and the property already tells them apart. | `test_a_refused_overwrite_with_no_rows_loses_none_when_it_is_run_again` |
| A MERGE from a kept DataFrame inserts again a row that was deleted since. | a SELECT, a delete, and a MERGE of those values, which must insert it. Refusing once would only put it off, and fail every MERGE that follows a read and a delete. | `test_a_merge_from_a_kept_dataframe_brings_no_deleted_row_back` in test_overwrites.py |
| With Spark's cache on and two threads writing to a table, a MERGE from itself doubles the other's row. | the same statements one after the other. [Scan reports did not help.](r4-31-refused-dataframe.md#what-the-reports-did-not-mend) | `test_a_cached_merge_from_the_table_itself_doubles_no_row_of_another_thread` |
| A statement on a table that PyIceberg or Spark's cache has kept misses what was written since its load. | a statement that began at that load. | `test_a_delete_from_a_kept_table_takes_every_row_from_before_it` |
| A subquery in Spark's UPDATE or DELETE reads a later version of the table than the statement changes. | a statement beside another thread's SELECT. [Refusing was tried.](r4-31-refused-dataframe.md#what-the-reports-did-not-mend) It would end both on a busy table, and each row that it changes is one that it would have changed at that later version. | `test_a_subquery_of_sparks_reads_the_version_that_its_statement_changes` |
| A DuckDB transaction that creates, drops or renames a table lands in part. | two transactions. The first request is answered before the second is sent, and says nothing of it. | `test_a_duckdb_transaction_that_creates_a_table_lands_whole_or_not_at_all` |
| [DuckDB with a clock over 20 s slow](r4-31-duckdb.md) reads an earlier snapshot through `/iceberg`. | time travel. | `test_duckdb_with_a_slow_clock_reads_the_newest_rows` |
| [PyIceberg's filters](r4-31-pyiceberg-filters.md) are wrong on an added or widened column in an incremental read. | a read without that filter. | `test_pyiceberg_filters_an_incremental_read_from_before_an_alteration` |
