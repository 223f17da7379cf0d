# A new rule took the last rows from before it for good

**How it showed.** On a busy table, the rule's own version lost some hundreds of rows that should have stayed until they were erased.

**The cause.** The node that planned the rule noted which rows came before it, and more landed in between.

**The fix.** The holder fills that in as it drafts the version. It costs nothing.

**The tests.** The case `rule-takes-rows-from-before-it-for-good`, and `TestARuleCountsTheRowsThatLandedAfterItWasPlanned`.
