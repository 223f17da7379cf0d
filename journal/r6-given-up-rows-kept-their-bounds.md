# The bounds of rows that a restore gave up stayed in a manifest

**Who found it.** A test of restores, which searched the bucket at over twice the deadline.

**The cause.** Earlier manifests stay for their history until a round of erasure ends. The restore's delete has no ids, so it began no round.

**The fix.** The restore marks the table as due for a round.

**Tested by** `rows-that-a-restore-gave-up-stay-in-a-manifest`.
