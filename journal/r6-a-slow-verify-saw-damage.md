# A slow verify called a sound table damaged

**Who found it.** The second independent test of the operator's tools.

**The cause.** A check keeps the snapshot that it began with. If it outlasts garbage collection's grace, objects that compaction has replaced are gone by their turn.

**The fix.** A missing object counts only if the newest manifest still lists it, or can't be read. The history is read before the data files, and goes on in the newest segments where one has gone. With that alone the case's check ended at a large read that timed out, so such a read is now tried three times.

**The tests** are `a-slow-verify-calls-a-sound-table-damaged` and `TestOnlyAnObjectThatIsStillNeededCountsAsLost`.

**What it costs, and what is left.** The file that replaced a missing one is not read, like everything else that is written after a check begins. A check of a store that hangs takes three times as long to give up.

A sorted copy's size comes from a listing, which the first fix missed. Listings now follow the same rule (`a-slow-verify-calls-a-replaced-sorted-copy-damage`).
