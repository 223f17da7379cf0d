# A short cut from the catalog passed for hung commits

**Who found it.** The independent check's scenario [`uploader-stranded`](r5-final-checks.md), on a crowded machine. After a cut of 2.5 s the node stayed out for 8 s, and then took no role.

**The cause.** A node concludes that its commits hung if a swap was stuck while no heartbeat failed. But on a busy machine a heartbeat waits long enough to outlast such a cut.

**The fix.** A heartbeat that has been stuck for 1.5 s counts as failed for that purpose, unless the catalog crawls anyway.

**The test** is `TestAShortCutFromTheCatalogIsNotTakenForHungCommits`. The scenario was not run again.

**What it costs.** A node whose commits do hang, and whose heartbeat was stuck just then, may need one more eviction to be found out.
