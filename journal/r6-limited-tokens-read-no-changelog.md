# A token for one table could not read its changelog

**Found by** the test of [another fix](r6-changelog-within-a-gap.md).

**How it showed.** Spark's `default.scans.changes` got 403 with a token that was limited to `scans`.

**The cause.** Spark first asks for the table `changes` in the namespace `default.scans`, and goes on only after a 404. It finds metadata tables in the same way.

**The fix.** Such a request is checked against the table that its namespace names. It still gets nothing but the 404.

**The test.** `test_a_changelog_within_a_snapshots_writes_fails_and_other_reads_go_on`.
