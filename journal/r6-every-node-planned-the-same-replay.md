# Every node planned the same replay

**Who found it.** The independent test of overload. With 12 nodes and a store that serves 750 reads a second, one restart of the catalog stopped writes for 31 to 39 s.

**The cause.** The other nodes gave the first planner a fixed 2.5 s, and then all read the same packs. A node also planned whenever the catalog failed to say who was first.

**The fix.** The planner renews its key in the catalog while it makes progress. After 2 s without a renewal, one other node takes the key by compare-and-swap. The key's value is as before, so no new format is needed.
Renewals end after 6 s, or with the planner's first failure, so that one node with a bad link can't hold up the rest.

**The tests** are `every-node-plans-the-same-replay`, where writes resumed after 5.7 s, `TestOnlyOneNodeReplacesAPlannerAndOnlyIfItHasStopped` and `TestANodeStartsAlthoughThePlannerHasDied`.

**What it costs.** During a plan, the planner makes five writes a second to the catalog, and each other node five reads. A long plan gains one more planner every 8 s.
Reads through the archive count as progress only once their table is planned. A full catalog can record no planner, so there all nodes still plan.
