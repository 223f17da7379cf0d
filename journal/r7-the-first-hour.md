# The first hour

**The peak day's writes were held for a whole hour, at a p99 of 692 ms.** Every write was found, and every row read back. The check still failed, since one follower was behind at the end. Lookups and followers give way first now.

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
| k | `80afd068`, with change 3 below | 16 GiB | 369 / 10,355; 218 / 1,139; 322 / 3,293; 173 / 627 | 4 s, rising to 16 | 184 ms | 0.9 / 2.3 | passed |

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

## The hour

Run l had `a11297db` with default settings, and no fault. It is the only attempt at an hour with these changes.

```sh
turntable bench rig plan l --nodes ... --catalog ... --stores ... --generators ... --copies 1 --collapse 4m -- --duration 1h --warmup 1m
```

**Lighter than the target, or imitated:** S3's and the catalog's latency, a store of twenty machines with one copy of each object, and zones that were only names. The million depots had their own tokens, but shared 154,848 TLS connections. All writes came by HTTP. The generators had huge pages turned on.
The hosts withheld 9% of the nodes' cores on average, and 30% of the worst node's. Each node lost 3.7 to 5.6 cores in its worst 2 s.

| | count | p50 | p99 | p99.9 | longest, ms | target |
| --- | --- | --- | --- | --- | --- | --- |
| all writes | 360,000,799 | 145 | 692 | 1,459 | 15,827 | 150 and 1,000: **missed** |
| the hottest table | 180,020,118 | 151 | 698 | 1,431 | 15,827 | |
| the cold half | 957,872 | 136 | 588 | 1,356 | 10,715 | |
| the first five minutes | | 134 | 486 | 1,066 | 10,183 | |
| the last five | | 154 | 838 | 1,457 | 8,213 | as quick as the first: **missed** |
| lookups, of which 2.4% failed and count as 10 s | 17,998,942 | 125 | 10,002 | | | 150, and none fails: **missed** |
| from an acknowledgment to a follower | 209,627,195 | 75 | 31,703 | 103,875 | | 1,000: **missed** |

| minutes | p50 | p99 of each, in ms |
| --- | --- | --- |
| 1 to 10 | 122 to 153 | 399; 449; 840; 414; 332; 334; 358; 365; 1,008; 836 |
| 11 to 20 | 120 to 244 | 358; 281; 276; 251; 403; 492; 1,012; 1,040; 655; 330 |
| 21 to 30 | 125 to 202 | 549; 537; 379; 518; 336; 741; 465; 332; 1,376; 498 |
| 31 to 40 | 125 to 238 | 1,098; 381; 336; 303; 754; 610; 1,122; 918; 1,028; 844 |
| 41 to 50 | 152 to 262 | 868; 537; 897; 659; 1,524; 651; 725; 717; 492; 440 |
| 51 to 60 | 122 to 283 | 506; 614; 461; 647; 338; 369; 373; 412; 1,032; 1,057 |

No write was given up and no node evicted. 1,816,698,690 rows were read back in 349 s, and none was missing, doubled or changed.
**The check failed for one reason:** 15 s after the last write, one of the twelve followers of the hot table was still 7,000 versions, or about 45 s, behind. The longest wait, 15.8 s, is also over promise 4's limit for a fault.

A write cost the nodes 312 µs. The bill was $0.072 for a million writes without CPU, against a target of $0.05. Of its $19,545 a month, $11,065 are traffic between zones, which this build took to be two thirds of all bytes between nodes. Later builds count them.

### Where the time goes

| stage, in ms | limit | mean | p99 |
| --- | --- | --- | --- |
| wait for a pack | 0 | 5 | 16 |
| PUT | 57 / 85 | 87 | 290 |
| relay, by two machines' clocks | 1 | 12 | 79 |
| earlier convoys | 0 | 8 | 107 |
| wait for the next swap | 0 | 5 | 90 |
| swap | 9 | 21 | 74 |
| wait for a stamp | 0 | 16 | 176 |

**Little grows with time.** Minute 57 had a median of 122 ms and a p99 of 373, beside an index of 3 GB. A collection's marking went from 140 ms to 200, and a node's CPU from 2.5 cores to 2.7. The bad minutes are mostly those in which the hosts withheld most.
Nodes found their hosts bad 51 times, and the catalog's leadership moved 32 times during the load.

### What gives way next

1. **The uploaders' PUTs.** Their p99 was 125 ms in the best minutes and 560 in the worst. We did not part the uploader's own starvation from that of its proxy, the tunnels and the stores. A quarter of the packs also [carry a part of the version log](r7-a-writes-garbage-and-packets.md#what-of-a-put-is-ours).
2. **Waits for stamps.** [A cause of those](r7-swaps-behind-each-other.md) was mended after this build.
3. **Lookups.** A node has 256 places for reads, and at 417 lookups a second they are full once a lookup takes 0.6 s. Nearly all refusals that we saw were for that.
4. **Followers on starved machines.** The one that was behind was read by a generator that lost 1.1 of its 6 cores. We don't know whether that or its node was the cause.
5. **Followers' streams break when the catalog's leader changes.** Three of those changes each broke 46 to 92 streams of one node, with a cancelled call. Clients resume them. We have not found which call is not tried again.

The changes after `a11297db` have not run on separate machines.
