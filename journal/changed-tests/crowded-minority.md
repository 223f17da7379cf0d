# The survivors of two silent thirds may refuse a write

`TestACrowdedClusterKeepsItsBounds/two_thirds_are_silent` sent one attempt at the instant at which the catalog took the eviction, and demanded that it land within 15 s.
The survivors are a minority until they have heard of that view and counted each other, so promise 4 makes them refuse it. That failed on all ten seeds, with and without the slack for crowded clusters.

Now all survivors must be ready within 4 s of the eviction, and the write must land within 11 s more. The seeds, the load and the other limits are the same.

Checked by someone who did not write the change: as strict. The two limits add up to the former 15 s, the bound on every survivor's stall is the same, and the test is newer than `52f489f5`.
