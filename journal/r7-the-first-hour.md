# The first hour

## The questions

Written before the runs. [No run has reached 20 minutes](r7-the-peak-day-after-the-small-changes.md), and one machine can't make the load or show what its hosts withhold.

1. **Is memory what makes nodes slow?** They are at their ceiling of 6 GiB from the first minute, where Go gives pages back and takes them again. On a virtual machine of this kind, a new gigabyte cost 1.4 to 2 s of CPU, and one that the process had kept 0.02.
   So we run one build on the same machines with the default of 8 GiB, and with 24.
2. **What do a node's CPU and heap go to at the whole load?** We take profiles of an origin, the hot holder and the hot owner.

## Memory

Runs i to k had the same 35 machines, of the sizes [used before](r7-the-peak-day-after-the-small-changes.md#the-runs), and the whole load. Each row is one run.

| run | build | memory | p50 / p99 in ms, for each minute | a collection every | the mean wait in its best 20 s | cores withheld from a node, mean / worst node's mean | check |
| --- | --- | --- | --- | --- | --- | --- | --- |
| i | `d93895b8` | 8 GiB | 840 / 40,370; 197 / 1,778; 289 / 6,554; 177 / 492 | 7 s | 159 ms | 0.8 / 1.7 | passed |
| j | the same | 24 GiB | 184 / 4,817; 146 / 2,056; 213 / 12,452; 153 / 13,304 | 25 s | 137 ms | 0.7 / not kept | No write was wrong. Two followers were behind at the end. |
| k | `e6fa4783`: the first three changes below, and some for readers | 16 GiB | 369 / 10,355; 218 / 1,139; 322 / 3,293; 173 / 627 | 4 s, rising to 16 | 184 ms | 0.9 / 2.3 | passed |

Run j was to last ten minutes. One generator's host starved it, and the rig took that for a collapse. That generator made the p99 of the last two minutes: the others had 290 to 450 ms in the fourth.

**Memory is a part of it, but the hosts are more.** A new gigabyte cost 3.3 s of CPU on these machines, and the first minute's backlog came while each heap grew by 370 MB a second.
Every later bad spell had the same cause. A host let a machine have about three busy cores for 10 to 30 s, where a node wants 4.2 with its tunnels. If that was the hot holder's or the catalog leader's, all writes waited.

1. **A node counts on half of its machine.** An hour's index would leave one of 8 GiB no room for garbage.
2. **A busy node takes that room at 24 MiB a second,** and keeps it while it is busy. Before, one that dipped below 8,000 writes a second went back to collecting at 60%. Run k caught up after 20 s and not 30 to 90, but then met a starved catalog, so this gain is not shown.
3. **The ceiling falls slowly.** When run j's load ended, Go gave 12 GB back in one step, and **eight healthy nodes were evicted** while they waited for that. None was in run k.
4. **A node asks for huge pages.** Half of the nodes had them in run j, and the other half in run k. Nodes with no role used 2.3 to 2.6 cores with them and 2.7 without in j, and 2.2 to 2.3 with them and 2.6 to 3.1 without in k, where the latter's hosts were worse too.
   Go has no call for it. Advising the heap as it grows would come too late for each new page, so a node claims the addresses when it starts.

We had guessed that hosts withhold CPU only from machines that touch new memory. They don't: some machines lost five times as much as others for the whole half hour, whatever they ran.

## The question for the hour

Written before the run. Since run k, roles leave a starved host within seconds, a busy group has several swaps in flight, and a node uses less CPU.
**Is the whole load now held for an hour, and what gives way after the tenth minute, where no run has been?** There are twelve generators in place of eight, so that a starved one keeps up, and twenty stores. No machine is chosen for its host.
