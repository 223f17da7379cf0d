# A late commit landed after its statement had been run again

**Found by** the independent test of engines.

**How it showed.** A gateway answered 504 while it still held an append. The job found no row, and appended again. Then the first request arrived, and landed too.

**The cause.** Other catalogs refuse any commit that another has overtaken. Here an append must land whatever has, and nothing names a statement across its runs.

**The fix.** Each try notes a digest of its rows in its token's staging folder. It is refused if the same rows were staged at least 3 s after its own, by the store's clock, and have been sent already.

**What would not do.** A deadline for all commits, or a refusal after any later commit of the token, would fail appends that have merely waited in line or in a paused node.

**What was tried for a rerun with other rows.** The first try of an append gave way to any rows that its token had staged 3 s later. PyIceberg and Spark retry a 409 by themselves at their default level, so a client that still waited landed its rows, and one that had given up sent nothing.
Behind a proxy that answered 504 and sent the request on later, neither engine doubled a row. It was undone all the same: a plain append to a table without a key then gets a 409 under default settings, which breaks promise 5.
Nor does it serve a client that does not retry. With the rule applied to all, a DuckDB INSERT that was held for 6 s, while another with its token landed, failed though it was no rerun.

**What it costs.** One PUT for each commit that adds rows, and a listing if it is 3 s old. Of two jobs that mean to add the very same rows with one token, the first gets 409 if the second, 3 s younger, overtakes it.

**What is left.** A rerun with other values, such as those of `now()`, or with its rows in another order, looks like another job's append. And the first request may land between the job's check and its rerun, as with any catalog.

**The tests.** The case `late-commit-lands-after-its-statement-was-run-again`, and `TestOnlyACommitThatWasRunAgainGivesWay`. `test_a_late_commit_gives_way_to_a_rerun_with_other_values` is expected to fail.
