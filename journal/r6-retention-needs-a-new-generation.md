# A restore renews a table with a retention rule, though nothing was lost (stays)

**Found by** a review of [the journal](r5-fourth-check.md), which held that a whole chain of the version log rules out a lost expiry.

**What was tried.** A build that renews such a table only after a loss. `follower-resumes-past-a-lost-expiry` then failed: a reader missed an acknowledged write.

**Why.** No stamp follows an expiry, and two markers let readers see it. So the chain is whole, and still lacks a version that a reader has had. The restore can't tell that from a table in which nothing expired.
A needless 409 is the smaller harm.
