# A late commit landed after its statement had been run again

**Found by** the independent test of engines.

**How it showed.** A gateway answered 504 while it still held an append. The job found no row, and appended again. Then the first request arrived, and landed too.

**The cause.** Other catalogs refuse any commit that another has overtaken. Here an append must land whatever has, and nothing names a statement across its runs.

**The fix.** Each try notes a digest of its rows in its token's staging folder. It is refused if the same rows were staged at least 3 s after its own, by the store's clock, and have been sent already.

**What would not do.** A deadline for all commits, or a refusal after any later commit of the token, would fail appends that have merely waited in line or in a paused node.

**What it costs.** One PUT for each commit that adds rows, and a listing if it is 3 s old. Of two jobs that mean to add the very same rows with one token, the first gets 409 if the second, 3 s younger, overtakes it.

**What is left.** A rerun with other values, such as those of `now()`, or with its rows in another order, looks like another job's append. And the first request may land between the job's check and its rerun, as with any catalog.

**The tests.** The case `late-commit-lands-after-its-statement-was-run-again`, and `TestOnlyACommitThatWasRunAgainGivesWay`. `test_a_late_commit_gives_way_to_a_rerun_with_other_values` is expected to fail.
