# Lookups beside failing indexes, now that rows are cached

`TestLookupsAreRightWhileTheirIndexesFail` has the same workload, faults and limits. But the row cache now answers many of its lookups without an index, so it proves less about indexes.
`TestUncachedLookupsAreRightWhileTheirIndexesFail` is new, and plays the same body with the caches off.

Checked by someone who did not write the change: stricter. The former test is unchanged, and runs a second time without caches.
