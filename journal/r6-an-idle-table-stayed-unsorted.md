# An idle table stayed unsorted

**Who found it.** The model-based test, once, on a crowded machine: "some rows are still unsorted after 2m0s". With many copies of that seed, and nodes paused until they were evicted, one table got stuck again. A restart did not help it.

**The cause.** Each checkpoint plans the next sorted copies. If that chain breaks, as when a node other than the owner has its checkpoint superseded, the owner's poll should wake the table. But the poll reads heads without their columns and properties, so it never saw any sort order. The unit test had passed it a whole root.

Two more faults lay behind that one, and were found by reading:

- The poll left a busy table alone. With a short retention it had itself just started an expiry, every time.
- A node that does not own a table does not repeat a failed checkpoint, but kept the results that waited for it. If it became the owner, they held up an idle table's sorting, and its part in the erasure.

**The fix.** A root without its columns keeps its order. Only checkpoints and compactions put off the look. Results for which no checkpoint will come are given up. The stuck table was sorted as soon as it was opened with this build.

**The tests** are `TestAHeadTellsItsSortOrderWithoutItsColumns`, `TestAnIdleTableIsWokenJustWhileItLacksSortedCopies`, `TestAnExpiryDoesNotKeepAnIdleTableUnsorted` and `TestSortingGoesOnAtANewOwnerWhoseLastCheckpointWasSuperseded`.

**What it costs.** A sorted table's head is read in every epoch, and its manifest once by each new owner. Neither was measured.

**What is left.** The model's wait for sorting draws a node for each look, so seeds with sort orders replay only up to their first such wait.
