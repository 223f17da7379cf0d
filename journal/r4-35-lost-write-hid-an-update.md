# A lost write that was given up hid an update from an engine's delete

**How it showed.** By reading, and then in tests with real checkpoints. An engine's delete would have been acknowledged although its rows had been updated, and lived on.

**The causes.** A checkpoint that gives up a lost write sets `Removed.Erased` to its own version, though earlier removals stay in the lists.

- [`Scanner.Replaced`](r4-35-erased-update-got-the-blame.md) took a large update up to that version for erased, and then cleared it because the lists named its rows. It now asks the lists about every large update.
- The next round of erasure lowered `Erased` again. That hid an update of the lost write's own rows. It also kept a reader that was behind, and a long read of an earlier version, from being told that rows had gone.
  `Erased` now rises with every list that a round takes. This bug was the older one.

**The cost.** Two more looks into the lists for each erased large update in the history that is read. No format changed, but an older build's checkpoint can still lower `Erased`.

**The tests.** `TestAnUpdateIsStillFoundAfterALostWriteIsGivenUp` and `TestARoundOfErasureForgetsNoLostWriteThatWasGivenUp`.
