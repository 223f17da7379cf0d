# Followers are compared by sums, and a victim's refusals end with its fault

- `TestAFollowerThatMissesARowInAnyStretchIsCaught` tested a second read of each followed table, which has gone. As `TestAFollowerWithWrongRowsInAnyWindowIsCaught` it demands the same of the sums that the read-back now keeps.
  It also plants a changed row and two swapped ones. `TestPlantedBugsInFollowingAreCaught` is unchanged.
- **The judge of promise 4 changed,** and so every fault test that uses it. A healthy node's refusals count from the first until it acknowledges a later write.
  If it became a fault's victim in between, that time used to run on until 15 s after the fault's end, since a victim's acknowledgments are not looked at. It now ends when the fault begins.
  Refusals after those 15 s count anew, as before. `TestStalls` has one more case, which gave 39 s for a node that had refused for 2. Its other cases are unchanged.
- The generator no longer sends a write on a pooled connection that the node has closed. Such an attempt used to be recorded with an unknown outcome. No test's load, limits or seed changed.

A second reading of the judge found that it drops only the time in which the node is a fault's victim, whose refusals were never counted. Everything before the fault still counts.
