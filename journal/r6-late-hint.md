# A paused node put the published hint back

**Found by** the test of the listed bugs.

**How it showed.** A PUT of `version-hint.text` arrived late, and readers of the bucket saw a deleted row again.

**The cause.** The PUT had no condition.

**The fix.** A node reads the hint, and replaces only a lower one, with `If-Match` or `If-None-Match`. A store that answers 400 or 501 to that is sent the plain PUT, as before.

**What it costs.** One more GET for each publication.

**The tests.** The case `a-late-hint-brings-deleted-rows-back`, and `TestALateReplacementUndoesNoOther`.
