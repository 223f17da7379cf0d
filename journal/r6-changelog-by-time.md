# A changelog by timestamps had other rows

**Found by** the independent test of engines.

**How it showed.** Spark's changelog up to a time lacked rows from before it, and one from a time had older rows, without an error.

**The cause.** One snapshot has all the versions between two loads, and a changelog takes whole snapshots. It passes over the `replace` snapshots that guard streams.

**The fix.** Java's readers are shown each such gap between two empty appends. A changelog that has only one of them fails on a missing manifest, and one that has both does not (`changelogs.go`).

**What would not do.** A single snapshot at which a changelog fails would also fail every changelog that spans it, even one by snapshot ids. A snapshot for each version needs a data file for each.

**What it costs.** Java's loads list two more snapshots for each gap, and its streams read a manifest list for each. About 16 gaps share a list. A node stores the first and the last anew when they change, and all of them every few minutes.
The fix relies on Java's library keeping the first description of a manifest. Should that change, a changelog across a gap would fail, and not be wrong.

**What is left.** The bucket's metadata has no such appends, since PyIceberg's incremental read would open their manifests. There, a changelog with a bound before the oldest snapshot still takes that snapshot whole or not at all.
A changelog with both bounds inside one gap has neither append, and has [a fix of its own](r6-changelog-within-a-gap.md).

**What was tried for the bucket.** Each of two ways traded this fault for a worse one.

- A build gave the oldest snapshot a parent that is not listed, as expiry does on Apache's reference server. The changelog then failed, as it should. But a stream from the same time got the older rows, since Spark catches that error and starts at the oldest snapshot.
- PyIceberg was given the metadata that Java gets from `/iceberg/published`, which has the two appends. Its scan was right, but its incremental read failed on their missing manifests.

Manifests that exist, and that drop a missing file, might serve both. They would be new lasting objects of each publication, and were not built.

**The tests.** The case `changelog-between-two-times-has-other-rows`, `TestAChangelogFailsJustAtABoundInsideAGap`, and the first two in `test_bounds.py`.
