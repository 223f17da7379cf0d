# A late commit landed after its statement had been run again

**Found by** the independent test of engines.

**How it showed.** A gateway answered 504 while it still held an append. The job found no row, and appended again. Then the first request arrived, and landed too.

**The cause.** Other catalogs refuse any commit that another has overtaken. Here an append must land whatever has, and nothing names a statement across its runs.

**The fix.** Each try notes a digest of its rows in its token's staging folder. It is refused if the same rows were staged at least 3 s after its own, by the store's clock, and have been sent already.

**A rerun with other rows,** such as those of `now()`, looks like another job's append. But a 409 tells the two apart where the client retries by itself, as PyIceberg and Spark do at their default level.
A client that still waits sends a retry, and one that has given up sends none. So the first try of their append gives way to any rows that its token has staged 3 s later. Later tries do not, or a slow node could use up the retries.

**What failed.** A build applied that rule to every client. A DuckDB INSERT that was held for 6 s, while another with the same token landed, then failed with 409, though it was no rerun. DuckDB does not retry.

**What would not do.** A deadline for all commits, or a refusal after any later commit of the token, would fail appends that have merely waited in line or in a paused node.

**What it costs.** One PUT for each commit that adds rows, and a listing if it is 3 s old. Of two jobs that mean to add the very same rows with one token, the first gets 409 if the second, 3 s younger, overtakes it.

An append that its token has overtaken by 3 s takes one retry.

**What is left.** A rerun with other rows does not stop the first request in DuckDB, at `snapshot`, or if that request was itself a retry. And the first request may land between the job's check and its rerun, as with any catalog.

**The tests.** The case `late-commit-lands-after-its-statement-was-run-again`, and `TestOnlyACommitThatWasRunAgainGivesWay`. Also `test_an_append_whose_every_try_is_overtaken_gives_way_only_once`, and `test_a_late_commit_gives_way_to_a_rerun_with_other_values`, whose case "without retries" is expected to fail.
