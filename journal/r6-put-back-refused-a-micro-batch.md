# The last release refused the repeat of a micro-batch

**Found by** the second independent test of the operator's tools.

**How it showed.** Before `finish-upgrade`, a micro-batch landed through a new node, and its answer was lost. The last release was put back, and gave the repeat 400 at each start of the stream.

**The cause.** [The digest with the number of rows](r6-micro-batch-with-other-rows.md) was stored at any format.

**The fix.** It is stored from format 6 on. A repeat is looked for under both digests, and its number of rows is compared with that in the history.

**What it costs.** A batch that has landed before `finish-upgrade` takes any other of its number for a repeat once its version has left the history.

**The tests.** The case `a-put-back-refuses-the-repeat-of-a-micro-batch`, and `TestAMicroBatchKeepsItsOldDigestUntilTheUpgradeIsFinished`.
