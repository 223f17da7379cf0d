# Nodes of one name did not wait for each other's clocks

**How it showed.** A tester found it by reading the code. Nothing keeps nodes from sharing a `--name`. One that was left alone then took itself for a cluster of one, and skipped [the wait before it expires rows](r4-34-first-node-to-return-expired-young-rows.md).

**The cause.** Only the name told a peer's departure from a restart of the node itself.

**The fix.** A departure is also a peer's if that incarnation was a member at the same time as another. The view had the numbers for that already.

**The test** is `TestPeersOfTheSameNameAreNotTakenForRestarts`. It was not run on real processes.

**The cost.** A single node whose successor joins before it has left now waits too, as it would under a new name.
