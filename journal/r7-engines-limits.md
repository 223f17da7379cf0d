# Which of engines' wrong answers are theirs, and which can't be fixed

A fault counts as an engine's own only if a test shows the same on Apache's reference server. It counts as impossible only with a proof.

## The engines' own

| fault | the test on Apache's server |
| --- | --- |
| A Spark stream that plans ahead starts anew, without an error, once its snapshot is gone. | `test_on_apaches_server_a_stream_that_plans_ahead_starts_anew_once_its_snapshot_is_gone`. It goes on at the oldest snapshot on both. There that misses rows, and here it repeats them, because our oldest snapshot adds the whole table. |
| PyIceberg filters an earlier snapshot by the column that has the name now. | `test_on_apaches_server_pyiceberg_filters_an_earlier_snapshot_by_the_column_that_has_the_name_now` |
| PyIceberg's `delete` with `OR` keeps a matching row that has a null. | `test_pyicebergs_delete_with_or_keeps_a_matching_row_that_has_a_null` |

## A changelog in the bucket, from before the oldest snapshot

We had meant to list this as Spark's own. **It is not:** where the history begins after the changelog's start, Spark fails on Apache's server, and gives other rows in our bucket.
Apache's oldest snapshot names a parent that is missing. That makes the changelog fail, but a stream from the same time then misses rows in silence.
`test_on_apaches_server_a_time_before_the_oldest_snapshot_fails_a_changelog_but_misleads_a_stream` shows both. Our bucket has guards in place of the missing parent, so its stream fails and its changelog does not.

No request reaches a node, so one metadata file must serve both. For each bound, a changelog takes the newest ancestor that is no later. If both bounds find the same one, it is empty, and opens no file.
So it can fail for all times before the oldest snapshot only if there is no such ancestor, and the oldest has a missing parent. A stream from such a time then starts at the oldest ancestor, just as a stream without a time does.
That one must work, so the other works too, and is wrong. One of the two is therefore wrong, unless every version of the table is listed, [which took 930 bytes each](r6-changelog-within-a-gap.md). This rests on how Iceberg 1.12 searches.

We keep the stream right, since streams are what publishing is for. **The assumption:** in the bucket, a changelog's times are those of publications.

## A late commit after its rerun

A job's append is held up on its way. The job finds no row, and appends again with other values, such as those of `now()`. Then the first request arrives.

Compare two jobs that share a token. One's request is held up just as long, and the other appends meanwhile. A node gets the same requests and the same staged files at the same times, since nothing names a statement across its runs.
Promise 5 says that both of the two jobs' appends land. So both of the one job's do.

We checked the proof for a way round it. A client that still waits could retry a 409, where one that has given up would not. [That was built](r6-late-commit-after-its-rerun.md), and failed DuckDB's true INSERT, since DuckDB does not retry.
Apache's server refuses the first request, so this is the price of the promise. Even there it lands if it arrives between the job's check and the rerun's load.

**The assumption:** a commit that got no answer can land for as long as its staged files last, and a rerun with other rows is a new write. `test_a_late_commit_gives_way_to_a_rerun_with_other_values` is expected to fail.

## An INSERT into a keyed table gets a conflict

A depot writes a key after an engine has loaded the table, and the engine then commits a row of that key. If its statement was an INSERT, promise 5 wants that row to land, and to replace the depot's.
If it was a MERGE that inserts only where the key is missing, that would lose the depot's acknowledged row. No serial order gives that result with the depot's write first, and a reader may already have seen it come first.

The two statements send the same commit, so they get the same answer, and only the 409 loses nothing. We checked that for all three engines: `test_a_merge_that_only_inserts_sends_the_commit_of_an_insert` compares their requirements, updates and summaries.

For a while the guarantees listed this as an assumption. That made promise 5 narrower, so it is a known issue again. The case `insert-into-a-keyed-table-gets-a-conflict` is expected to fail.
