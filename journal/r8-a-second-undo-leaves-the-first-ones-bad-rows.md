# A second undo left a bad row, and succeeded

**Found** by the test of [mend.py](r8-mending-in-place.md), by reading. Two writers had spoilt one key, and were undone one after the other. In either order both runs succeeded, and the key kept the earlier writer's bad row.

**The cause.** An undo takes every write that its filters don't match for a good one. The first run loaded the other writer's bad row under a new writer, where the second run's filter missed it. Or it left its own bad row below the other's, and the second run loaded that.

**The fix.** The script stops if a bad write's key had another change before an earlier undo, and the manual says to undo all bad writes in one run. Writers with keys of their own can still be undone one by one.
It can't mend such a key, since the history does not keep the earlier run's filters.

**The test** is `a-second-undo-leaves-the-first-ones-bad-rows`.

**What is left.** An earlier undo is known by a load that follows a delete, so one that had nothing to load is missed. The reference says so.

**The cost** is no further read.
