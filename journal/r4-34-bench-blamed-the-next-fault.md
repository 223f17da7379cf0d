# The benchmark blamed an outage on the next fault

**How it showed.** A correct run with a store outage of 20 s exited 1, because the harmless fault after it had "held a write for 21 s".

**The cause.** Only the outage itself counted its stalls from its end. A write that was still waiting when the next fault began was charged to that one in full.

**The fix.** No fault is charged for time in an outage. What a write waited before it and after it counts apart, each against the limit of 15 s.

Three runs with cuts once exited 1. This can explain them only if they had an outage of the whole store or catalog with another fault straight after it, as
`cut-whole-store,cut-all` has. Their flags and output were not kept, so we cannot tell. No later run with cuts has failed for another reason.

**The tests.** `TestAnOutageIsChargedToNoOtherFault`, and the case `bench-blames-outage-on-next-fault`.
