# The mixed history's consumer forgets its positions at an assignment

It could [commit positions from before a rebalance](../r6-a-consumer-committed-its-old-positions.md), and so break P140 by itself. It now commits only what it has read since it was given its partitions.
The judge, the faults, the limits and the seeds are the same.

**Checked by someone who did not write the change:** as strict, by reading. The judge holds each record to the last commit, so the old consumer could break P140 by committing positions from before an assignment. Only those commits are gone, and `has_read` keeps the old waits. That this race caused the one failure in CI is inferred, not shown.
