# A restore lost a namespace whose last table had gone

**Found by** the independent test of the operator's tools.

**The cause.** A namespace that came with a table reached the settings log only with the next snapshot.

**The fix.** It is logged whenever a table is about to leave it, and the log is flushed before the answer. Making namespaces up from former names was rejected, since that brings back those that an engine has dropped.

**The test** is `a-restore-loses-a-namespace-without-tables`.

**The cost.** One part of the settings log for each drop or rename outside the default namespace.
