# A key counted once more for each time that it was removed

**Who found it.** The independent test of keyed tables. 200 keys came and went six times, and a table that may have 1,000 then refused all writes.

**The cause.** Settling counted graves, and each removal of a key can leave one. A full run of graves was never rewritten, so they stayed for ever.

**The fix.** Settling counts the distinct digests. That is exact up to 262,144 keys. Beyond that it goes by the lowest digests, which are a fair sample, and in theory errs by about 0.3%.
The limit then no longer bounds the graves. So each round of erasure rewrites the runs in which a third of them have higher ones that every readable version sees.

**The tests** are `removed-keys-count-again-and-again`, `TestACensusCountsEachRemovedKeyOnce` and `TestPruningLeavesOnlyTheGravesThatAVersionStillNeeds`.

**What it costs.** If a table has a full run, the checkpoint that begins a round reads all runs, for up to 15 s.

**What is left.** A key that has come back counts once for its row and once for its grave. A table whose graves can't be read twice in 15 s is not pruned, and the log says so.
