# Very starved nodes get back into the view

**How it showed.** `TestVeryStarvedNodesComeBack` passed with its 20 seeds, but failed for 2.3% of others. So any change of timing could fail it.

**The causes** were limits that got no slack, although a node that waits up to a second for a CPU takes 3 s for a heartbeat and 2 s for a ping.
A probation began anew at each late heartbeat. And two starved nodes, which a cut-off one had locked out, never counted each other for the 4 s that a takeover needs.

| each adds to the one above | failures on probation | behind a cut-off member |
| --- | --- | --- |
| before | 23 of 1,000 | 24 of 1,000 |
| a joining node's contact with the catalog gets the slack | 1 | 21 |
| so do its record, and the age of others' records | 1 | 15 |
| a pong counts for the longer time between pings too | 1 of 1,500 | 14 of 1,500 |
| a starved node outside counts even if it says that it is stuck | 1 of 1,500 | 0 of 1,500, and 6 without the row above |
| the same, with 4,000 new seeds | 2 | 3 |

Nothing changes for nodes that have no slack and wait under 200 ms for a CPU. The remaining five failures were not traced.

## Resignations held up an eviction

The same search found that `TestACrowdedClusterKeepsItsBounds` missed its 7 s under 3 of 200 seeds, with a third of 36 starved nodes cut off.
One of those resigned, which began the pause of 2 s between evictions. At its end another resigned just before the majority could evict them all, and so on.
A resignation now waits half as long again. None of 400 seeds then missed that limit, and the 99th percentile fell from 6.8 to 5.3 s. Under one of them a cut-off node still takes over 5 s to refuse writes, as before.
