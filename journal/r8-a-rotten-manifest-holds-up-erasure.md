# A rotten manifest held up a published table's erasure

**Found by** the test of [the fix for damaged answers](r8-one-damaged-answer.md). 57518ada did not have it.

**How it showed.** A row was deleted from a table that is published once an hour. One bit then rotted in the manifest of the newest base, of either chain. 25 s after a deadline of 50 s, the value was still in five objects.

**The cause.** Garbage collection fails for a table while damage hides what its snapshots need, and counted on the next base to end that. But a removal brings its base long before its garbage is due.
After that a resting table got none until its rule's next time. And nothing looks at the manifest of the chain on `/iceberg`.

**The fix.** The node that meets the damage publishes the table anew, and asks again (`NeedsOrMends`). That goes through the same proof as any draft that does without a damaged object, so a spell of damaged answers still deletes nothing.
To go on without the manifest once erasure is due would have been shorter, but three damaged answers at that time would then have cost a sound base its files.

**The test** is `a-rotten-manifest-keeps-a-published-tables-deleted-values`.

**The cost.** Only a damaged table has one: a publication before its rule's time, for which that node's garbage collection waits.
