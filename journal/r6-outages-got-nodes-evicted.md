# Outages got healthy nodes evicted on a crowded machine

**Who found it.** CI. The independent check's scenario `outages` counted one eviction while only the store and the catalog failed, at a load average of 137 on 32 cores. Its logs were not kept.

**How it showed again.** We repeated those faults in several clusters that shared a few cores with spinning processes, and logged each verdict's evidence. There were three ways to be evicted.

| way | evidence | fix |
| --- | --- | --- |
| A node that writes wait for is held up for over 0.5 s. | It was 7 of the 9 wrong evictions in the first twelve clusters. At the three verdicts that we read, the average lateness of the nodes' ticks was at most 31 ms, which earns almost no allowance. | Nodes remember such lateness for 30 s. While it recurs at either end, a silent peer gets 1.5 s, and there is no quick verdict on a late heartbeat. |
| After the catalog's return, one node needs 4 s longer than another to compare it with the store. | It was the other 2, and the commonest way under heavier load. Stacks showed no single cause: the comparison makes about eight calls in a row, each of which waits behind the work of the nodes that are back. | With such lateness, a peer has 8 s from the catalog's return. |
| A node loses touch with the catalog for 3 s while the store is down, and so cannot compare them. | By reading, and then in a test of the rules. | Time without the store does not count against a stuck peer. |

CI's run was probably the first. Its steps took only 2.4 s more than their least time in all, which leaves no room for the second.

**A wrong guess.** We suspected the new pauses between dials to a silent store, the shared check of a restarted store, and the replay's planner. None was on the stack of a node that lagged.
The rules of eviction were those of `143dcc3b`. We did not compare rates with that build.

**Why lateness is remembered.** Of 83 pongs that took over 400 ms, most followed two ticks of the same node that had been over 100 ms late within 30 s. One pause does not count, since it says little about the next.

**The tests.** `TestJitter` and `TestAPeerThatAnOutageOfTheStoreKeepsStuckStays`.

**What it costs.** On a machine that is short of CPU, a paused or cut-off holder stops writes for about a second longer. Elsewhere nothing changes.

**Still open.** Under the heaviest load, nodes that were silent for 1.8 to 2.5 s were still evicted. A replay also fences a member that does not acknowledge it within about a second, which the metric of evictions does not count.
