# A node that was short of CPU stayed on probation

**How it showed.** In [check 8](r4-35-checks.md), at a load average of 141, the scenario `half-dead` held one node's writes up for 17.4 s (P5).
One of three nodes had lost its large packets, and was rightly evicted. Three seconds later the third node evicted the second for its silence, while even plain refusals took 0.6 s. That node then stayed out for 15 s.

**The cause.** The nodes log no probation, so this is inferred from the simulator, which shows the same stall. A node on probation must hear its members for up to 8 s without a break.
It may overlook silent members as long as it hears half of them, but with only one member every silence of 400 ms started the count again.
Members allow each other more time when either is short of CPU. A node on probation did not.

**The fix.** `waitedOutUnsteadyMembers` in `member/join.go` makes the same allowance. With ticks that are up to 300 and 500 ms late, the node stayed out for over 15 s with 10 and 20 of 20 seeds before, and with none now.

**The cost.** A starved node whose link is also poor may get in sooner, and be evicted again. Nothing changes while ticks are on time.

**The test.** `TestAProbationEndsThoughTheNodesAreShortOfCPU` fails without the fix.
The sweeps of drawn scripts, of lasting faults and of flapping nodes passed with it at `-seeds 10000`, as did the written scripts. The other sweeps were not played to their end.

**The attack,** by someone who had not written the fix, broke no promise. It played 600 drawn scripts with and without the fix. In each, one, or all, of three to five nodes are starved, and an evicted node comes back with links that are slow, flap or lose packets, or flaps itself.
The fix caused 8% more evictions, and as many writes were acknowledged in all. At worst it halved them, where it let in a starved node whose links were 636 ms slow, and the members then kept it. The six sweeps of `majority_test.go` passed too, with 732 more scripts.

## Still open

`TestVeryStarvedNodesAreExpectedToStayOut` shows two stalls that are left. Neither loses a write.

- **The allowance follows an average,** so a single long wait can still exceed it. That kept the node out with 1 of 20 seeds at 400 ms, and with 3 at 700 ms.
- **A member that is cut off can keep the view,** if its two peers are so starved that it takes them for dead. They take it back only over links that answer within 400 ms, which theirs do not. That took ticks up to 800 ms late, and showed with 3 of 20 seeds.

No fix was tried for these. Either would admit nodes that answer too slowly for the members to keep them.

`TestVeryStarvedNodesAreExpectedToEvictEachOther` shows the eviction that comes first (P74), which `flood` met twice in the same check. It has been [known since round 2](r2-4-overload.md#not-solved), and had no test. A peer can't tell such a node from a paused one.
