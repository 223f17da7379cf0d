# Chosen values stalled other tables' loads

**How it showed.** After one write of 780,000 chosen longs, a load of another table took a minute.

**The cause.** The set that finds a row group's distinct keys took its slot from the low bits of an unseeded hash, which can be inverted. So it took quadratic time, on a core for compaction.

**The fix.** The slot comes from the key and a seed of the process's own. The stored keys are as they were. It costs two multiplications for each value, which were not measured.

**The tests.** `TestChosenValuesDoNotCrowdIntoOneRunOfSlots`, and the case `colliding-values-stall-other-tables`.
