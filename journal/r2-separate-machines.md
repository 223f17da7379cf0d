# Earlier runs on separate machines

These are of the first two rounds. [The current figures](r5-earlier-separate-machines.md) have their own page.

## With turns for groups

These are the first two runs of today's write path, with 3,000 writes a second through 48 two-core machines. Each catalog member had four cores, and the store and the generator eight.
The network between the machines is tunnelled, which costs CPU and adds to the imitated latency. Clients spoke plain HTTP. Every row was read back and checked.

| | 400 tables, 30 minutes (`84aeac7`) | 10,000 tables, the last 4 of 10 minutes (`2865693`) |
| --- | --- | --- |
| p50 and p99 of all tables | 62 and 112 ms | 65 and 171 ms |
| a plain commit's | 45 and 144 ms | 53 and 168 ms |
| p99 of the first and the last five minutes | 83 and 122 ms | |
| PUTs, and bytes uploaded, a write | 0.088; 6.1 KB | 0.125; 5.5 KB |
| peer messages, and the nodes' CPU, a write | 4.6; 1.2 ms | 4.7; 1.5 ms |
| the largest node; the catalog | 175 MiB; 25 MiB | 180 MiB; 56 MiB |
| evictions and refused writes | none | none |

The target for the first run was a p99 of 0.6 times a plain commit's, and it is **missed** at 0.78. It is also worse than the first round's 0.45, on other machines. [The cause is not known yet](r2-3-results.md#what-we-know-and-have-not-followed).
Higher loads and faults have not been run here with this write path.

## The first round

All that follows was measured before the write path was redesigned. "The floor" is a plain commit, and a carrier was an uploader.

| | target | measured |
| --- | --- | --- |
| [The Harrowgate load](#the-harrowgate-load), p99 | ≤ 1.25 × the floor | 0.45 ×: 61 ms against 137, over 15 minutes |
| [Ten times that](#ten-times-the-load), p99 | ≤ 250 ms | 193 and 200 ms over 90 s when the catalog's fast machine led; **270 ms** when a slow one did |
| [Seven faults](#faults), stall of other writers | ≤ 3 s, and 15 s for the split | 1.1 to 2.1 s; one was 6.1 s before a fix |
| [Power lost on the catalog and the store](#everything-at-once) | nothing lost | nothing lost, three times |
| [From 48 nodes to 188](#more-nodes), messages and CPU a write | ≤ 1.5 × | 1.02 × and 1.05 × |

## Conditions

- 48 virtual machines of 2 cores for the nodes. The store, each of three catalog members and each load generator had one of 8 cores.
- **The network between them is tunnelled, and costs CPU:** a quarter of a busy machine's time went to the tunnel's own process.
  Processors differ between machines by up to a factor of two. A machine now and then falls silent for a second or two.
- The bundled store with `--latency 25ms` (125 ms at p99), and `--catalog-latency 5ms`. No latency was added between nodes.
  An fsync takes under a millisecond on these disks.
- Upkeep, tokens, signed store requests, and mutual TLS among nodes and to the catalog were on. Clients and the store spoke plain HTTP.
- [`turntable bench`](../docs/reference/bench.md#from-several-machines) sent the load, after 10 s of warm-up. Every finished run read all its rows back, and none broke a promise.
- Each row below is **one run**, and times are in milliseconds. Several builds had extra logging of slow steps. Runs from `c820867` on had another set of machines.

## The Harrowgate load

Commit `c820867`: 3,000 writes a second for 15 minutes, with five of each probe a second; 55 million rows. The last column is of `7571ed2`, before
[pooled uploads](3-pooled-uploads.md), over 31 minutes.

| | p50 | p99 | p99.9 | max | target for p99 | p99 before |
| --- | --- | --- | --- | --- | --- | --- |
| the floor | 37.6 | 137.3 | 229 | 488 | | 135.7 |
| hottest table | 41.0 | 63.1 | 77 | 461 | 172 | 79.5 |
| all tables | 39.1 | 61.4 | 76 | 1,343 | 172 | 78.0 |
| first 5 minutes | 39.5 | 61.3 | 71 | 539 | | 77.0 |
| last 5 minutes | 39.0 | 62.1 | 77 | 323 | 67 | 78.4 |
| reading a write back on another node | 13 | 21 | 69 | 109 | 200 | 143 |
| one parcel of the hottest table | 142 | 271 | 416 | 646 | 500 | 281 |
| loading that table through Iceberg | 210 | 464 | 545 | 756 | 1,500 | 661 |

![p50 and p99 through the quarter of an hour](r2-separate-machines-long.svg)

- A write took 5.1 peer messages, 0.52 PUTs and 1.6 ms of a node's CPU, upkeep and probes included. The largest node was 171 MiB, the catalog 35 MiB, and the store's directory 16 GiB at the end.
- No node was evicted. One stall of 1.3 s is unexplained. In the earlier run **two nodes were evicted** with no fault injected, each after losing touch with the catalog for a moment. Nothing was changed for that, so it may well come back.
- Measured from outside during the run with faults, the middle machine was 27% busy, and two carriers, which may have held hot tables too, 67 and 79%.
- On `9586337`, for 30 s each, the hottest table's p99 was 74 ms at twice the load and 92 at three times it.

## Ten times the load

30,000 writes and 600,000 rows a second, from three generators. One catalog machine was faster than the other two.

| commit | load | seconds | catalog's leader | p50 | p99 | hottest table's p99 | max | the floor's p99 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `6f23170` | 4× | 20 | slow | 49 | 383 | 87 | 2,155 | 144 |
| `8b88e9a` or shortly before | 10× | 30 | slow | 65 | 202 | 209 | 586 | 180 |
| `19b45b7`, short compaction batches | 10× | 30 | fast | 62 | 188 | 227 | 1,048 | 159 |
| `2e5af4b`, short batches | 10× | 120 | slow | 99 | **256** | 250 | 1,373 | 197 |
| `377c535`, short batches and pauses | 10× | 60 | slow | 80 | 237 | 258 | 605 | 180 |
| `377c535`, pauses | 10× | 60 | fast | 57 | 146 | 183 | 367 | 143 |
| `377c535`, pauses | 10× | 60 | slow | 64 | 214 | 203 | 1,125 | 169 |
| `377c535` with neither, **the settings that we kept** | 10× | 60 | slow | 64 | 216 | 233 | 1,346 | 176 |
| `2736f57` | 12× | 30 | slow | 71 | **611** | 575 | 3,400 | 147 |

Later, on the other machines, for 90 s each (the first for 70). Which member leads was not recorded; it shows in the floor's p50, 45 ms or over 50. In the last row we forced it.

| commit | catalog's leader | p50 | p99 | hottest table's p99 | cold half's | max | the floor's p99 | largest node, MiB |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `3528ba0` | slow | 84 | **280** | 335 | 225 | 1,458 | 198 | 273 |
| `9586337` | slow | 86 | **2,261** | 6,296 | 371 | 13,189 | 195 | 303 |
| `9586337` | fast | 72 | 213 | 236 | 153 | 509 | 149 | 200 |
| `4a069fc`, **the last measured** | fast | 73 | 193 | 219 | 144 | 509 | 151 | 327 |
| the same | fast | 74 | 200 | 219 | 160 | 611 | 159 | 327 |
| the same | slow | 87 | **270** | 304 | 233 | 652 | 204 | 312 |

In the second of these one hot table's holder fell behind, and 78,000 tries got 429; [the journal](4-memory.md#the-ceiling-was-wrong-twice) has what we changed.
With a slow leader even the cold half is near the target, so there the catalog is the limit. Three more runs are left out, because our script restarted the nodes in the middle of them and filled the store's disk.

In the first table, the first row's p99 is one table stalling for 2 s, for a reason that we did not find. Short batches and pauses were
[two remedies that failed](6-ten-times.md). At ten times a write takes 1.8 peer messages, 0.2 PUTs and 0.6 ms of a node's CPU.
At twelve times the cluster kept up with the rate, but the worst node's own clients waited 436 ms at the median, and 0.7% of all tries got 429. Swaps were no slower.

| at ten times | cores | busy | of which Turntable's process |
| --- | --- | --- | --- |
| a node, on average | 2 | 0.8 | 0.38 |
| the busiest node, which holds a hot table | 2 | 1.4 | 0.75 |
| the catalog's leader | 8 | 4.3 | 2.7 |
| its followers | 8 | 1.0 to 1.5 | 0.7 to 1.0 |
| the store | 8 | 3.3 | 1.9 |
| each generator | 8 | 2.0 | 0.7 |

Those are by the machines' own kernels. Measured from outside, with the cost of the virtual machine, the five busiest machines were
all nodes, at 83 to 95%. So **the limits are the hot tables' holders, and etcd's one applying thread** while it compacts.
The store takes about 170 MB a second, and keeps packs for three minutes. Ours had no room for that, so this load was never held for longer than two.

## Faults

The Harrowgate load with repeats and reads, and faults of 20 s. The pause, the cut and the destruction were aimed at the hottest table's holder.
Nodes that were cut off still reached their clients, the catalog and the store.

| longest stall of other writers | `15af79a` | `237962a` | `9586337` |
| --- | --- | --- | --- |
| the holder paused | 2.2 s | 2.0 s | 2.1 s |
| a carrier paused | | | 1.8 s |
| 16 nodes cut off | 2.1 s | 2.2 s | 2.1 s |
| a split of 24 and 24 | 2.0 s | 2.2 s | 2.1 s |
| the catalog's leader loses power | **6.1 s** | 1.3 s | 1.1 s |
| the holder's machine destroyed | 1.9 s | 2.1 s | 2.0 s |
| then a carrier's too | | | 1.8 s |

The [journal](2-separate-machines.md) has the two fixes after the first run. The plot is of the last. Its plateaus are the one client in 48
that chose a paused or vanished machine and waited out its own 10 s, once or twice; the benchmark never learns to avoid one.

![p50 and p99 through the seven faults](r2-separate-machines-faults.svg)

### Everything at once

Commit `d0e9e42`: 1,500 writes a second for 400 s. A loss of power kills the processes and drops whatever they had not synced.

| at | fault | longest stall of other writers |
| --- | --- | --- |
| 14 s | 12 nodes cut off for 20 s | 2.1 s |
| 54 s | a node paused for 20 s | 2.1 s |
| 91 s | clocks stepped: a third of the nodes an hour on, a third an hour back, the store and the catalog by −30 to +60 minutes | 1.5 s |
| 114 s | a split of 24 and 24 | 2.1 s |
| 154 s | the store and all three catalog members lose power at once | 4.9 s after their restart |
| 194 s | a node paused, and meanwhile each of those clocks stepped twice as far the other way | 1.7 s |
| 234 s | three nodes can hear, but reach only each other and their clients | 1.9 s |
| 274 s | power lost again | 4.3 s after the restart |
| 309 s | a machine destroyed | not measured apart from the next; 7.7 s with its outage |
| 339 s | power lost again | 4.4 s after the restart |

Every acknowledged write was there exactly once: 598,498 writes and 11,966,504 rows in all. `turntable verify` then found the same
rows, and all 400 tables sound.

## More nodes

Commit `2736f57`, before pooled uploads, which add 1.6 messages a write at 48 nodes and were not measured at other sizes: 30 s at the same load for each node, 62.5 writes a second. We meant the largest to be 192, but four machines came up with broken links.

| nodes | writes/s | peer messages a write | a node's CPU a write | catalog calls a write | p50 | p99 | the floor's p99 |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 12 | 750 | 3.08 | 1.43 ms | 1.07 | 38 | 76 | 137 |
| 48 | 3,000 | 3.47 | 1.19 ms | 0.80 | 39 | 77 | 134 |
| 188 | 11,750 | 3.54 | 1.25 ms | 0.54 | 45 | 88 | 144 |

The simulator goes on to [a thousand](6-thousand-nodes.md).
