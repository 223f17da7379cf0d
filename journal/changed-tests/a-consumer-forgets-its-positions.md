# The mixed history's consumer forgets its positions at an assignment

It could [commit positions from before a rebalance](../r6-a-consumer-committed-its-old-positions.md), and so break P140 by itself. It now commits only what it has read since it was given its partitions.
The judge, the faults, the limits and the seeds are the same.
