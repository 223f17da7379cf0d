# A changelog between two loads was empty

**Found by** the independent test of engines.

**How it showed.** Rows had landed between two times at which no engine had loaded the table. Spark's changelog between them was empty, without an error.

**The cause.** For each bound, Spark takes the newest ancestor that is no later. If that is the same for both, it opens no file. So only a listed snapshot between the bounds can make it fail.

**The fix.** Each change inside a gap is listed as a tick, at which a changelog fails unless it has both of [the gap's brackets](r6-changelog-by-time.md). The last 256 versions get one each. Before those, ticks lie apart by an eighth of their age.
Spark asks for a table called `changes` before it loads the real one. Only that token's loads get ticks, for one or two epochs.

**What it costs.** A GET for each of Java's loads of a table with a gap. Around a changelog, a load lists up to about 1,400 more snapshots, and a changelog or a stream reads a manifest list for each tick that it passes. That was not timed.

**What is left.** A changelog from over 256 versions ago that is shorter than an eighth of its age can still be empty. So can one of a table that Spark's cache has kept from an earlier load.
No request has the bounds, so a cure needs a snapshot for every version that the table ever had. The one other way to make Spark's search fail is a missing ancestor. By Iceberg's source, a stream from a time then starts with the oldest snapshot, which is a wrong answer too.

**What was tried.** A build gave every version a tick, and the test below then passed. But each load for a changelog grew by 930 bytes a version: 0.2 MB at 250 versions, 1.9 MB at 2,000 and 7.4 MB at 8,000.
At ten versions a second, that would be 800 MB after a day, in the node's memory and in Spark's. It was undone.

**The tests.** The case `changelog-between-two-loads-is-empty`, `TestAChangelogInsideAGapFailsIfItIsRecentOrLong`, and those of changelogs "within" in `test_bounds.py`. `test_a_short_changelog_from_many_versions_ago_is_not_wrongly_empty` is expected to fail.
