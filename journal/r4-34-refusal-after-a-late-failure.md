# A classic node refused writes for 10 s after a read that failed late

**How it showed.** Of 160,000 fresh seeds in the simulator's main sweeps, one (72005491, with Kafka producers and classic turns) had a write that was not acknowledged 15 s after the faults had ended. Nothing was lost.
So had seed 1177 of `TestSeedsWithLateRequests`, with [the fix for unused broken links](r4-34-fresh-seeds.md).

**The cause.** A read of a dedup index, or in seed 1177 the load of a long tail, failed 2 s after the faults' end. Under classic turns its node then sent clients elsewhere for 10 s more.
A client that was refused there at the last moment, and waits up to 4.5 s between attempts, needed over 15 s.

**The fix.** The 10 s count from when the read was sent (`machine/reads.go`), which was before the fault ended. For a long tail they count from 2 s before the failure, the timeout of one request to the catalog.

**The cost.** While such a fault lasts, the node tries again after 8 s and not 10, so a few more writes wait for it.

**The tests.** `TestARefusalCountsFromWhenItsReadWasSent` and `TestAClassicNodeTakesWritesInTimeAfterALateFailure`.
