# A run of the dedup index that a restore gave up stayed in its chain

**Who found it.** The independent test of the operator's tools. The store lost the first of two final runs of a table with a trimmed history. After `restore --accept-loss`, a write with one of that run's numbers got 503 or 504 for ever.

**The cause.** A chained run's spans cover all the runs before it, so they still listed the lost names. A lookup took that for damage, and the sound run could not be rebuilt without the trimmed history. The Go test showed two more faults of this kind:

- If the lost run began a chain, the next run seemed to continue the chain before. Its spans did not cover that, so names in sound runs were denied, and their repeats would have landed twice.
- A chained run was rebuilt from the last version of the run before it. That failed if the versions in between were trimmed, although they add no names.

**The fix.** A chain ends where a run is dropped. If a signed run lacks a name that its spans list, and some trimmed version before it is in no run, the lookup asks each run of the chain, since the name may have landed again. Otherwise that still counts as damage. A rebuild reads the history from the run's own first version.

**The test** is `TestARunThatIsGivenUpCostsOnlyItsTrimmedNames`. The script that first showed the bug passes too, but is not kept, since it needs 540,000 writes.

**What it costs.** A lookup of a given-up name reads one block of each filter in its chain. Nothing new is stored.
