# A stall of the store, and the slow node

**The problem.** `TestASlowNodeLosesItsRoles` failed two of four runs of the merge tier, on cores that were at most 61% full. The slow holder seemed to have a role again after 10.6 and 18 s, although it still called itself slow.

**How it was found.** More load was the wrong guess: with every choice of an uploader traced, 36 runs at a load average of 240 never once chose the slow node. But the bundled store syncs to a disk that all jobs share.
So we held back all its PUTs for a moment, three times in each run. That showed one fault in the test and one in the product. The failed runs left too little output to say which of them struck.

| PUTs stall for | what the trace showed | writes that had the slow node as first uploader, in each of three runs |
| --- | --- | --- |
| 200 ms | The test failed as it had in the merge tier, in the same subtest. The healthy uploader was overtaken by its backup and avoided itself for a second, while that backup went on using it. So both delegated, but to each other. | 0, 0, 0 |
| 700 ms | Both healthy nodes called themselves unfit for their late PUTs. With all three unfit none counted as so, and the slow node ranked first, having no turns. | 1, 15, 28 |
| 1.2 s | The same. | 120, 124, 116 |

The first is [the test's mistake](changed-tests/r7-the-slow-nodes-uploads-are-counted.md). The others break promise 4's bound on a slow node's roles.

**The fix.** A node that has been unfit for 1.9 s is *sidelined*. That is the longest for which a stall can make a node unfit before it refuses writes.

- If all members are unfit, those that are sidelined still count as so, unless all are.
- Sidelined members come last among the uploaders. One may be a backup, and may win. But a node that then avoids all the others uploads its next writes itself.

With stalls of 200 ms to 2 s, of the PUTs, the catalog or both, no write in 36 runs had the slow node as its first uploader, and it never claimed a turn.

**The other option** was a flag in the notice that says "I am slow", and ranks its sender below all that are only late. It needs a new field. And a node whose store stays slow would then keep its roles from one that is merely 40 ms away.

**What the simulator found on the way.** The change shifted its runs, and seed 127 of `TestSeedsWithLateRequests` missed promise 5's 15 s. The margin had been thin before: that script failed for 1 seed in 120 both with the change and without.
Under classic turns, one read of a dedup index that failed made its node refuse writes for 10 s, even if the repeat was delivered 130 ms later. Three nodes of four did so, and a budget of 26 PUTs a second left too little time for the backlog.
The refusal now ends when that same read is delivered, as it already did for a read that was only late.

**The soak.** With twelve clusters at once, each in a session of its own, every subtest passed 152 of 152 runs at load averages of 65 to 330 on 32 cores. The slow node last had a role after 2.7 s in the median, and 3.3 s at most. No node was evicted.

**Still open.** Linux shares a full machine out by sessions, and the test's three clusters are usually in one. Run like that at load averages of about 260 to 480, 88 of 276 subtests failed, and so did two of three with the old code and test.
Where we looked, the verdict came late, since healthy round trips took 30 to 300 ms. [That is known](r6-the-slow-node-test-lacked-cores.md).
