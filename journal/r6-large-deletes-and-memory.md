# The ids of very large deletes took nodes over their memory

**Who found it.** The test of the listed bugs. A node of 1 GiB joined after a larger one had deleted half of nine billion rows, and one read killed it.
So did reads of six tables of 900 million rows, in each of which every other row was deleted.

**The cause.** Only a delete checked its ids against the memory, for one table and the members of the moment. Reads checked nothing.

**The fix, in part.** All of a node's fetches of removed ids go through `archive.IDRoom`. Those of over 8 MiB take turns, and one of over half the node's memory is refused with 503.
A delete may take an eighth of the smallest member's memory, and its list is twice that, so a member that had a say can still read it.

**The tests** are `TestIDsThatANodeCannotHoldAreNotFetched` and `TestLargeFetchesOfIDsTakeTurns`, and `a-small-node-that-joins-after-a-large-delete-runs-out-of-memory` at full size.

**What it costs.** A node that is too small can neither read nor maintain the table until the rows are erased.

**What failed.** `large-deletes-in-several-tables-do-not-count-each-other` still fails. In one run all 18 reads got 200 and did not raise the peaks, but the deletes themselves had taken the nodes to 1,091 and 1,135 MiB.
A delete may reckon with the whole memory, beside the sets that caches and checkpoints hold of other tables. Those would have to be counted too, and reads have no point at which they give a set back.
A small node can also still outgrow its memory by many lists that each fit.

**A second attempt.** A checkpoint allocated 10.5 times a large delete's ids to make its list, counting the test's store, and several tables' checkpoints could do that at once.
It now allocates 6.0 times, and lists of over 8 MiB are encoded in turn. `TestCheckpointsEncodeLargeRemovalsInTurnAndWithFewCopies` shows both. The case was not run again at its full size, so it is still expected to fail.
