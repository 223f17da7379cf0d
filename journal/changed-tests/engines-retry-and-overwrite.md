# Engines retry at `serializable`, and an overwrite of a part may be refused

- `test_pyiceberg_lands_beside_rows_that_cannot_match` demanded that the retry land after a row that it had not checked, which was the bug. Its depot still sends a row before each answer, but waits only 0.2 s for it after the first commit, since the holder may now keep that row back. It demands some 409s and then a 200.
- `test_of_two_overwrites_of_an_empty_table_one_lands`, and its twin for PyIceberg, demanded one 200 and one 409. They now demand one 200 for one engine, and only 409s for the other, which retries.
- `test_an_overwrite_that_is_run_again_from_the_same_dataframe_loses_no_row` demands the refusal in its new words.
- `test_pyicebergs_retry_misses_no_row_whose_file_has_been_compacted` sets `turntable.allow-overwrite`, without which its overwrites would be refused before any retry.
- `test_a_merge_that_only_inserts_replaces_no_write` is no longer expected to fail.
- `data.FromParquet` demanded that a file call each required field required. It now demands that those in an optional struct be optional.
- The test of engines' keys demands that they can't list the table's folders.

**Checked by someone who did not write the change: the new tests are as strict about rows, and looser about the number of tries.** I read `git diff 143dcc3b -- test/readers`, which does not cover the last two items. The old `[409, 200]` was really wrong, since it let a commit land after a row that the engine had not checked. Its replacement keeps the checks of rows and of one commit, and `test_a_row_that_arrives_just_before_any_try_is_checked` counts the 409s exactly. But it no longer looks at the results of its depot's writes, so one that failed during a hold would go unseen. The two tests of overwrites of an empty table were not wrong, only tied to engines that did not retry; they still demand one landing and the same rows. The reworded refusal and the removed `xfail` lose nothing. The test of compacted files was not wrong either: it needs the property because overwrites that used to land are now refused, and its deletes get the property too, needlessly.
