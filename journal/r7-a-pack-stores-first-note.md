# A pack store's first note raced the first writes

**The problem.** `TestAZoneAndTheCatalogAreLostTogether` failed once, at a load average of 120, and then passed 30 runs of 30. Its cluster lives for about a second.
The restore said that nothing showed how new the pack stores were, although nothing had been lost.

**The likely cause,** from reading, since the run's objects were gone. A restore dates a pack store by a note that each node stores in the background as it starts.
Nothing ordered that note before the node's first write. So a cluster that is lost in its first moment has acknowledged writes and no notes, and its restore needs `--accept-loss`.

**The fix.** A node joins only after its first round of notes, or after a second if that is slower. Without pack stores the round is empty. The test is unchanged.
