# The snapshot with the latest time was a guard

**Found by** the independent test of the doors. It came with [the fix of changelogs](r6-changelog-by-time.md).

**How it showed.** A job noted its place with `ORDER BY committed_at DESC LIMIT 1`. Its next incremental read got the same rows again.

**The cause.** A gap's closing bracket, which comes before the gap's rows, had the very time of the current snapshot.

**The fix.** The snapshot with those rows is shown a millisecond later than its empty child. Java's searches by time start at the head and stop at that child, so they find what they did. At the end of the published chain there is no child, and the guards move a millisecond back.

**What would not do.** With an earlier bracket, a changelog that ends at the version's time would lack its rows. With a later child, a stream that starts between the two would get the whole gap.

**The test.** The case `sparks-newest-snapshot-by-time-is-a-guard`.
