# Deletes on a slow store got 504 for minutes after it had restarted

**How it showed.** With `--store-latency 1100ms`, a delete got 504 some 40 s after an ordinary restart of the store. Before the restart deletes landed.

**The cause.** A holder [looks for the objects that may be older than a restart](r4-30-swap-across-a-store-restart.md), and gives up after 1 s. It took every object to be named as far ahead as a part is.
So it looked for each delete's marker for 17 epochs, and for each manifest for 9, and each look held up its group.

**The fix and its cost.** Each kind of object has its own lead (`table.LeadOf`), so only those that were named by the end of the restart's epoch are looked for. It costs nothing.
For those 30 s at most, a store that takes over 1 s for a HEAD still costs such entries their answers, and they must be repeated.

**The test.** `TestARestartOfTheStoreCastsNoDoubtOnWhatIsNamedInALaterEpoch`.
