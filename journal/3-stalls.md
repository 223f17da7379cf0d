# Stalls at 48 nodes, and the collapse that measuring them found

`turntable bench --nodes 48 --cloud --traffic= --probe-rate 20 --fault-length 8s --faults …`: the Harrowgate
load on shared turns, each fault aimed at the hottest table's holder and held for 8 s (the tests hold them for 20).
All ran on one 32-core virtual machine that other work was using too. The floor's p99, about 133 ms on a quiet
machine, tells how much. Runs E and F are of commit 04c36a8, and had scheduling priority over the other work.

A stall is the longest wait of some 30,000 writes through other nodes, so with no fault it would be about 150 ms.

| stall in ms | target | A | B | D | E | F |
| --- | --- | --- | --- | --- | --- | --- |
| the floor's p99 | | 220 | 10,000+ | 1,244 | 146 | 153 |
| drain | nothing visible | 815 | 5,102 | 4,827; 548 | 156; 159 | 140; 175 |
| kill | 500 | 252 | **20,140** | 1,817 | 337 | 269 |
| three holders killed in turn | 15,000 | 605 | | | 245 | |
| a third killed | | | | 1,465 | | 372 |
| pause | 3,000 | 2,452 | | | 2,009 | |
| three holders paused in turn | 15,000 | | **52,753** | 2,432 | | 4,007 |
| one node cut off | 3,000 | 2,101 | | | 2,175 | |
| a third cut off | 3,000 | | | 2,625 | | 2,294 |
| even split | 3,000 | 2,686 | | | 2,367 | |
| one link cut | 3,000 | 2,716 | | | 2,774 | |
| one link cut one way | 3,000 | | | 3,068 | | 2,844 |
| cut from the catalog | 3,000 | | | 2,576 | | 2,519 |

![p50 and p99 through run E](3-stalls.svg)

With the CPU that it needs, the cluster meets every target, a cut link only narrowly. Each figure is a single
event. In run E the seconds of the two drains have a p99 of 86 and 84 ms, like those around them. I had blamed
the drain for run A's 815 ms; it did not come back, and I do not know its cause. Run A measured waits only, not
refusals ([2-history-checker.md](2-history-checker.md)), and one run before it had the flaw told of there.

One more run, a few commits later: two thirds killed 2,450 ms; the holder cut from the store 141; restarted at once 218.
With the whole catalog frozen for 8 s the last waiting write landed 2,450 ms after it woke, and with the store 4,292.

**Classic turns miss step 2's targets** of 1 s and 4 s: 3,316 ms for a kill and 5,005 for a pause, in one run whose
median wait was 466 ms and whose floor's p99 was 171. The kill's figure is mostly the line itself: the slowest
write before any fault had waited 3,162 ms.

## Two runs broke promise 4

Run B did, and so did a run C, which collapsed during its warm-up and stalled for 72 s. Neither lost, doubled or
misread a row. Both had got only 7 to 9 cores, of the 11 that the load takes, and I first put it down to that. But
being a quarter short of CPU should cost a quarter of the writes. For seconds on end run C acknowledged **none**.

The logs said "the store did not answer in time". Each node allowed itself 128 packs in flight. Once the store
fell behind, 48 nodes queued up to 6,144 PUTs in it, each waited past the client's 2 s, and the store spent all its time
on requests that had been given up. Packs were meant to get fuller under pressure, but only did so at that bound.

To isolate it I let the store alone run for three tenths of the time on one core, for 12 s, at the full load
(with `--overload`, so writes that got 429 were dropped: 10,687, 15,837 and 1,690):

| packs in flight a node | writes/s while throttled | p99 of the run | 503s |
| --- | --- | --- | --- |
| 128 | under 800, then 0 after 4 s | 12.6 s | 226,755 |
| 24 | about 1,600, then 0 after 4 s | 10.3 s | 121,792 |
| 8 | about 2,200 for 11 s, then 160 | 3.6 s | 0 |

One run each. My first fix, 24, was sized by what a slow store needs and not by what a weak one can take. With 8:

| p50 / p99 in ms | 128 | 8 |
| --- | --- | --- |
| twice the load | 57 / 111 (floor 47 / 152) | 53 / 102 (floor 43 / 141) |
| a store of 100 ms | 95 / 200 (floor 111 / 487) | 99 / 206 (floor 114 / 511), and 17% fewer PUTs |

So it is 8, and files too large to share a pack no longer count toward it. Runs E and F repeat the faults of C and B after
this fix, but on a machine that was not starved, so they do not show that the fix would have saved those runs.

**What is left.** The bound is per node and fixed, so enough nodes can still swamp a weak enough store; the
last second of the throttled run hints at it. A bound that shrinks on timeouts would be the real answer. And
promise 4 assumes that the cluster has the capacity for its load. Confined to 4 cores for 15 s, before the fix, it also evicted 8 live
nodes, and took 12 s afterwards to work off the backlog.

## Uneven traffic

The same cluster and commit, 15 s each, one run each. No write was refused and no node evicted.

| `--traffic` | p50 / p99, all tables | hottest p99 | worst table's p99 | the floor's p50 / p99 |
| --- | --- | --- | --- | --- |
| `bursts` (9,000 writes/s for a second) | 65 / 155 | 158 | 251 | 43 / 141 |
| `moving` | 50 / 91 | 90 | 133 | 43 / 135 |
| `backlog,one-node` | 51 / 100; large batches 86 / 165 | 127 | 144 | 43 / 149 |
| `repeats` | 50 / 90 | 90 | 119 | 44 / 139 |
