# A stream from the bucket got rows from before its time

**Found by** the independent test of engines. [The first fix](r6-reads-from-before-a-snapshot.md) reached only `/iceberg/published`.

**How it showed.** Through the bucket or an outside catalog, a Spark stream from a time before the oldest snapshot got every row.

**The cause.** The metadata file had no guards, for fear that another engine might travel to one.

**The fix.** It has the two `replace` snapshots before its oldest one. They are not in the snapshot log, and each is a millisecond older than the snapshot that an engine should find.

**What it costs.** Metadata tables that open every snapshot fail on the guard, as they already did on the gap beside it.

**The test.** `test_a_stream_from_before_the_oldest_snapshot_in_the_bucket_fails`.
