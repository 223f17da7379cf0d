# Reads by time got older rows, or none

**Found by** the independent test of engines.

**How it showed.** From a time before the first publication, a stream got every row, and DuckDB's travel an empty table. A stream from the very time of a snapshot got all of that snapshot's rows.

**The cause.** The published chain had no gap before its first snapshot, and no guards for streams. And Java's search for a time stops at the newest snapshot that equals it, which came after its guard.

**The fix.** The published chain lists that gap if it is longer than `every`, and `/iceberg/published` guards it. A guarded snapshot is shown with the time of its child.

**What is left.** A chain that began earlier has not noted its gap. [The bucket's metadata](r6-stream-from-the-bucket.md) and [Spark's changelog](r6-changelog-by-time.md) have fixes of their own.

**The tests.** The cases `published-stream-from-a-time-gets-much-older-rows`, `travel-to-before-the-first-publication-shows-no-rows` and `stream-from-a-versions-time-gets-older-rows`.
