# One unreadable object of a keyed table ended every node

**Who found it.** The independent test of the operator's tools, and the review of the design.

**How it showed.** One bit flipped in the digests of a table's removed keys, or the store was silent for 8 s while they were read. The owner panicked, and with the damaged object so did each next owner.

**The cause.** `FindUnsettled` used the runs of graves before it looked at the error, and no maintenance job recovered from a panic.

**The fix.** The error comes first. Maintenance, publishing, and the work that reads, followers and consumers do on other goroutines now run through `sys/contain`, which logs a panic, counts it and returns it as an error.
Settling backs off after a failure, as checkpoints do. Membership, turns, commits, replay and the store's own goroutines still end the node. A contained panic still fails the Go tests on real processes.

A search by syntax found 281 places outside the benchmark that use a result before its error. They were read as excerpts, and about 40 with their surroundings. None of the others was found to panic, or to act on a wrong value.

**The tests** are `one-damaged-object-of-a-keyed-table-crashes-every-node`, `a-store-outage-crashes-a-keyed-tables-owner`, `TestGravesThatCannotBeReadFailTheSettlement` and `TestAPanicInTheBackgroundFailsOnlyItsReadOrCompaction`.

**What it costs.** One deferred call for each job.
