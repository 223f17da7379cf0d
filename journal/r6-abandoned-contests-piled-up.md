# Abandoned reads of a keyed table took a node over its memory

**Who found it.** The second independent test of the core. Readers with a short timeout, or mere descriptions, took a node of 1 GiB to between 1.3 and 1.6 GiB.

**The cause.** The readers of one version share the search for its dead rows. That went on when the last of them had left, though their places were given back. Each new version started another search.

**The fix.** `limit.Shared` cancels a job when its last caller leaves, and that caller keeps its place until the job has ended. All shared sets of row ids are loaded through it.
One abandoned job at a time goes on. Otherwise a client whose timeout is shorter than the search could never read even a table that does not change.

**The tests** are `abandoned-reads-of-a-keyed-table-pile-up`, `descriptions-of-a-keyed-table-pile-up`, `TestAbandonedLoadsOfSetsDoNotPileUp` and `TestOnlyOneAbandonedJobGoesOn`. In one run the two cases peaked at 275 and 713 MiB, and their controls at 272 and 636.

**What it costs.** A reader that comes back may have to begin a search again.
