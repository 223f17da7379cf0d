# A load under a quota never succeeded

**Who found it.** The independent test of the fixes to load and tokens. A piece worth 30 s of the quota landed, and the note after it got 429 at every run.

**The cause.** Notes waited in the same bucket as rows.

**The fix.** Bodies without rows count against rows, but wait only for a bucket of their own, as consumer groups do.

**The tests:** `a-load-under-a-quota-never-succeeds` and `TestOnlyRowsWaitForALargeWrite`.

**What it costs.** A token has a second burst of 5 s, for such bodies.
