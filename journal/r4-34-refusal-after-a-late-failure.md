# A classic node refuses writes for 10 s after a read that fails late

**How it shows.** Of some 200,000 fresh seeds in the simulator's main sweeps, one (72005491, with Kafka producers and classic turns) had a write that was not acknowledged 15 s after the faults had ended. Nothing was lost.

**The cause.** A load of a dedup index failed 2 s after the faults' end. Under classic turns its node then sends clients elsewhere for 10 s (`machine/reads.go`), although all its other reads succeed.
A second node did the same. A client that keeps choosing those two, and waits longer each time, can need over 15 s. Which write it was has not been traced.

**What is left to try.** Count the refusal from when the read began. No fix has been built. `TestAClassicNodeIsExpectedToRefuseForTooLongAfterALateFailure` shows it.
