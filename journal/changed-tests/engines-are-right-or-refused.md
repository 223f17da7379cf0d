# Engines' requests are provably right, or refused

[The entry](../r7-engines-right-or-refused.md) has the reasons. Each test here demanded that a request succeed which is now refused.

**Repeated micro-batches with other values.** These now demand the refusal and its advice, set `turntable.allow-inexact-repeats`, and then demand the same rows as before.

- The cases `a-true-repeat-with-a-uuid-stops-its-stream` and `spark-repeat-of-a-sorted-batch-with-a-uuid-stops-its-stream`.
- `test_the_last_micro_batch_may_be_repeated_with_other_random_values`, now `…_is_repeated_with_other_random_values_only_if_the_table_allows_it`.
- `test_a_repeat_may_have_new_random_values_and_follow_a_delete_and_an_alteration`, now `test_a_repeat_may_follow_a_delete_and_an_alteration`. It has gained an exact repeat, which needs no property, and a row that comes twice.
- `TestAMicroBatchWithAnOldDigestIsARepeatOnlyWithAsManyRows` let the number of rows be enough. `TestAMicroBatchIsNoRepeatUntilItsRowsHaveBeenCompared` does so only with the property.

**PyIceberg's upserts and updates of depots' rows.** These set `turntable.allow-overwrite`, and are otherwise the same. Where a test has one table for each engine, only PyIceberg's gets it.

- The cases `pyiceberg-upsert-by-two-columns-is-refused`, `pyiceberg-upsert-with-an-unchanged-row-is-refused`, `pyiceberg-transaction-rewrites-the-rows-that-it-spares`, `holds-commits-across-retention-erasure-and-renames`, and `pyiceberg-upsert-of-a-transactions-own-row-is-refused`, which now holds and also checks its rows.
- `test_a_transaction_of_upserts_lands_though_they_rewrite_each_other`, `test_an_upsert_on_two_columns_replaces_depots_rows`, `test_of_two_merges_of_one_new_key_one_is_refused`, the update of `test_pyiceberg_lands_beside_rows_that_cannot_match`, `test_statements_that_must_end_differently_make_the_same_commit`,
  `test_two_updates_of_one_row_conflict_and_two_deletes_do_not`, `test_a_lost_reply_lands_the_commit_once`, `test_positions_in_a_live_copy_lead_to_the_right_rows`, `test_rows_that_a_statement_spares_keep_their_keys`, `test_an_engine_stamps_the_rows_that_it_changes_and_no_others` and `test_an_engine_changes_only_its_own_rows_bytes_and_leaves_no_unfit_row_unseen`.
- `test_an_overwrite_of_a_part_takes_no_depots_row_that_it_may_have_missed` let one of its four overwrites land. It demands that all are refused, and that all land with the property.

**Changelogs.** These demanded exact rows or a failure on a missing file. The code that chose between those has gone.

- `test_every_changelog_is_refused_and_an_incremental_read_has_its_rows` demands the 400 for every kind of bound, base URI and way to ask, with the cache on too. It replaces `test_a_changelog_fails_just_if_a_bound_lies_within_a_snapshots_writes`,
  `test_a_changelog_up_to_a_time_between_two_deletes_fails`, `test_a_changelog_within_the_oldest_snapshots_writes_fails` and `test_a_short_changelog_from_many_versions_ago_is_not_wrongly_empty`, which was expected to fail.
- `test_a_changelog_within_a_snapshots_writes_fails_and_other_reads_go_on` keeps its streams, as `test_a_stream_from_within_a_snapshots_writes_fails_and_other_reads_go_on`.
- `test_a_changelog_has_the_appends_and_fails_at_a_delete` demands the 400, and its rows of an incremental read, as `test_a_changelog_is_refused_and_an_incremental_read_has_only_the_appends`.
- `TestAChangelogIsRefusedAndOtherMetadataTablesAreLeftToSpark` replaces `TestAChangelogFailsJustAtABoundInsideAGap`, `TestAChangelogInsideAGapFailsIfItIsRecentOrLong` and `TestAScanOfABracketFails`.
- The controls of the cases `changelog-between-two-loads-is-empty` and `changelog-between-two-times-has-other-rows` may now be refused. Any error in them must be that refusal.

**Required fields of optional structs.**

- `pyiceberg-is-told-that-a-required-field-became-optional` keeps its control, and demands a refusal of each way to define such a field.
- `pyiceberg-delete-removes-rows-whose-struct-is-null` has `4b71e2c3` make its tables, and demands the same rows after an upgrade. It has taken over the alteration and the refused append of `test_a_required_field_is_null_for_pyiceberg_where_its_struct_is_and_nowhere_else`,
  which now has its required field in a required struct, as `test_a_field_is_null_for_pyiceberg_where_its_struct_is_and_a_required_one_nowhere`.
- The model-based test draws as before, and then makes such fields optional.

**Later,** `pyiceberg-delete-removes-rows-whose-struct-is-null` adds its field over HTTP, since PyIceberg's alteration of such a table is now refused at format 6. It demands the same rows and refusals.
`pyiceberg-makes-an-old-tables-field-optional-in-vain` demands that refusal, and the alteration's effect at format 7.

A second reading of all but that last paragraph found each replacement as strict, and the deleted tests' code gone. It added the property to one more test of filled columns, which failed without it.
