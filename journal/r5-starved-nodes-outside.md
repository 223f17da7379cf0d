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
