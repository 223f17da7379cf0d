# Tests of 52f489f5 that no other record names

| it was | it is now |
| --- | --- |
| `TestAClusterWithoutDataFilesMustShowThatItsBuildIsNotEarly` | Gone, with the detection of unreleased builds. |
| `TestWhichColumnsCountAsLost` | Gone, with `load`'s guess at whether a changed file is the same one. It now asks. |
| `TestVeryStarvedNodesAreExpectedToStayOut` | `TestVeryStarvedNodesComeBack`, since the bug is fixed. |
| `test_a_delete_from_a_kept_table_takes_every_row_from_before_it` | `test_sparks_cache_hides_no_row_from_a_statement` and `test_pyicebergs_delete_from_a_kept_table_leaves_no_row_from_before_it` |
| `test_a_refused_overwrite_with_no_rows_loses_none_when_it_is_run_again`, `test_an_overwrite_from_a_refused_dataframe_loses_no_row_after_another_read`, `test_an_overwrite_from_a_refused_dataframe_loses_no_row_without_the_report_of_its_scan` | `test_an_overwrite_from_a_kept_dataframe_loses_no_row_however_often_it_is_run` |
| `test_an_overwrite_from_another_engines_read_loses_no_row` | `test_an_overwrite_from_another_engines_read_loses_no_row_unless_the_table_allows_it` |
| `test_a_duckdb_transaction_that_creates_a_table_lands_whole_or_not_at_all`, `test_pyiceberg_filters_an_incremental_read_from_before_an_alteration`, `test_a_merge_from_a_kept_dataframe_brings_no_deleted_row_back` | In `test_reference.py`, since they are [the engines' own faults](engines-isolation.md). |

This list was made from the tests' names and their commits. [The engines' tests](engines-isolation.md) were checked when they changed.
