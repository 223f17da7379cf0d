# The last milliseconds of the standard load, and hosts that take CPU

## The problem

The standard load's p99 should be 100 ms on 48 nodes with S3 latency, and 12 on local disks. It was 103 to 108, and 18 to 30. All runs here were on one virtual machine of 32 cores that ran nothing else, with the flags of [Performance](../docs/performance.md#a-writes-wait).

## Where the wait goes

A cell is a stage's mean and p99, in ms, in one run.

| | queue | pack | PUT | relay | next swap | swap | the client's p50 / p99 |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 48 nodes, now | 0.2, 3 | 2.2, 5 | 55.5, 80 | 0.9, 2 | 2.6, 10 | 9.5, 15 | 74 / 100 |
| local disk, before | 0.1, 1 | 0.6, 2 | 1.7, 3 | 0.3, 2 | 1.5, 6 | 3.3, 7 | 8.6 / 17.4 |
| the same, in memory | 0.1, 1 | 0.5, 2 | 0.7, 2 | 0.3, 1 | 0.7, 6 | 1.9, 6 | 5.0 / 16.3 |
| the same, and never on one core | 0.1, 1 | 0.5, 2 | 0.7, 2 | 0.2, 1 | 0.7, 4 | 1.8, 5 | 4.9 / 11.6 |

**The roofline on 48 nodes** is about 88: the upload machine's 79 in virtual time with the slow moment, a swap of 7, and two hops. The upload is at that limit. The rest is the swap's real work, and the wait for the swap before it.
**On a local disk** it is about 10 if each part has its own disk. Here the stores and the catalog's members all sync to one, which adds 3.6 ms at the median.

## A node on one core queues behind its collector

Without the disk the median halved, but p99 stayed. A node [narrows to one core](3-wake-ups.md) below half a core of work, and a collection then took up to 38 ms. Three ways ran in turn on the local disk, for 7 s each:

| | p99 | nodes' CPU a write, ms |
| --- | --- | --- |
| as before | 24.4, 17.7, 19.8 | 1.14, 1.08, 1.15 |
| **keep the cores while collections are seconds apart** | **20.6, 16.1, 15.9** | 1.15, 1.14, 1.12 |
| take them only when a collection is due | 18.9, 16.3, 20.9 | 1.18, 1.13, 1.17 |

The third saves no CPU, so the second stays. It ran with collections up to 10 s apart, and ships with 4 s, to spare nodes that have no role. In memory it gave 12.3, 18.7 and 19.6, so runs this short are noisy.

On 48 nodes, `d26c77a4` and `bfa54eeb` ran alternately. **The host took less CPU with each run, which flatters the change, so these prove no gain.** They do show its price: 10 to 17% more CPU on nodes that are mostly idle.

| | seconds that the machine waited for its host | p50 / p99 / p99.9 | p99 of the PUT; of the swap; of the wait for it | nodes' CPU a write, ms |
| --- | --- | --- | --- | --- |
| before | 1,528 | 481 / 2,804 / 3,324 | 509; 546; 439 | 2.39 |
| after | 525 | 88 / 300 / 400 | 116; 84; 64 | 1.96 |
| before | 144 | 80 / 137 / 263 | 87; 31; 23 | 1.60 |
| after | 132 | 78 / 127 / 313 | 81; 26; 19 | 1.75 |
| before | 50 | 75 / 119 / 380 | 81; 20; 14 | 1.38 |
| after | 4 | 74 / **100.2** / 273 | 80; 15; 10 | 1.62 |

Two earlier pairs on a quiet host, with nodes that never narrowed and six threads for each part, took the median second's p99 from 103 to 98 on disk, and from 97 to 93 in memory.

**Both targets are missed:** the first by 0.2 ms in the one quiet run, and the second by 4 to 9 ms. What is left is a second swap in flight, which would remove the wait for the next one, and a disk for each part.

## With uneven sizes

`deb9ec81`, from before the work for the peak day, and `da183264` ran alternately. Every check passed, and no run was left out. Times are in ms.

```sh
bin/turntable bench --nodes 48 --cloud --store-profile s3 --plain-rate 0 --traffic uneven --warmup 5s --duration 45s
```

| | withheld | p50 / p99 / p99.9 | hottest table's p99 | p99 of the PUT; of the swap; of the wait for it | nodes' CPU a write | PUTs a second | bill |
| --- | --- | --- | --- | --- | --- | --- | --- |
| before | 27.2% | 97 / 246 / 318 | 248 | 121; 65; 50 | 1.93 | 229 | $3,741 |
| after | 15.5% | 84 / 137 / 342 | 137 | 91; 27; 19 | 1.81 | 244 | $3,919 |
| before | 2.4% | 77 / 107 / 281 | 103 | 81; 19; 13 | 1.37 | 249 | $3,916 |
| after | 5.1% | 77 / 114 / 265 | 109 | 81; 19; 14 | 1.64 | 249 | $3,966 |
| before | 0.9% | 75 / 105 / 287 | 104 | 81; 18; 12 | 1.31 | 250 | $3,917 |
| after | 0.8% | 74 / 109 / 253 | 111 | 81; 15; 11 | 1.55 | 251 | $3,972 |

**The target is missed in every run, and no gain is shown.** Only the last pair had a quiet host. In it the median and the swap are a little faster, p99 is 3 ms slower, and the nodes use 18% more CPU.

## What did not help

Each is one run on the local disk, against 17.4.

- A commit of etcd's backend every 2 s gave 16.8, and six threads for each part 15.2. Both together, with exact timers and all cores, gave 19.1. In memory, exact timers and six threads gave 12.4 against 11.6.
- **p99.9 is the store's slow moment,** in which every PUT takes 240 ms. Leaving overtaken packs out of the 24 in flight took it from 266 to 225 in the model at the standard load. It gained nothing at p99, nor at ten times the load, so it went.

## Why a tenth of the CPU makes p99 several times as long

**Our guess was that the upload machine multiplies a stall,** by asking second uploaders, making anchors or cutting its copies. It hardly does. What counts is how long each stall is, and not their share of the time.

| each process is frozen for a tenth of the time, in stalls that average | none | 3 ms | 10 ms | 20 ms | 30 ms |
| --- | --- | --- | --- | --- | --- |
| modelled: the upload's p99 at the standard load, in order | 75 | 82 | 115 | | 226 |
| the same at ten times the load | 97 | 102 | 135 | | 247 |
| measured on three nodes, the median second's p99: nodes frozen | 91 | 99 | | 155 | |
| the catalog frozen | | | | 121 | |
| nodes, catalog and store frozen | | 101 | | 173 | |

The stalls' lengths were exponential. Each measured figure is one run of 20 s, with SIGSTOP. In the model under 0.1% of the writes went to a second uploader, and copies fell only from 4.4 to 3.3. In the runs, stamps took 0.2 ms on average.

A write visits its origin twice, its uploader twice, its holder twice, and the catalog. So about half of the writes meet a stall, and the slowest 1% meet four or five times the average one. Copies hide the store's delays, but all of them leave from one process.

The table of 48 nodes shows the same with a real host. When that withheld about a fifth of the time asked for, the PUT's p99 rose by 0 to 7 ms. The swap and the wait for it doubled, since a swap has many hand-offs, nothing hedges it, and the next one waits.

So no change to the uploads would help. Hedging across nodes within tens of milliseconds would make anchors, which cost a whole PUT. What can help is to move roles off a machine whose host withholds CPU, and to have a second swap in flight.
We could not measure how long a real host's stalls are: ours withheld nothing while we looked.
