# Earlier builds on separate machines

This was a page of the manual until `ecef575f`. [Performance](../docs/performance.md) has the current figures.

| | target | measured |
| --- | --- | --- |
| [The peak day](r5-peak-day-on-machines.md) on twelve eight-core nodes with S3 latency, p99 over 50 s | ≤ 150 ms | **missed.** It holds 100,000 writes a second beside the reads, with waits of seconds at p99. The other rows are of earlier builds. |
| [10× on 48 two-core nodes](#loads), p99 over 20 minutes | ≤ 120 ms | **met with pack stores,** at 110 ms, and **missed without,** at 138. An earlier run without had 267. |
| 30× on the same, over five minutes | ≤ 200 ms, from 5 s after a cold start | **just missed:** 200.4 ms. The cold start was over after 2 s, and the middle second had 167. |
| 100× on 48 eight-core nodes, over two minutes | ≤ 250 ms | **missed.** With 16 groups one run held the rate with a p99 of 387 ms, and one on busier hosts fell behind. There 60× had 413 ms. |
| [192 nodes at 4× against 48 at 1×](#more-nodes): messages, CPU and PUTs a write | ≤ 1.25 × | 1.04 ×, 0.84 × and 0.27 × |
| [Seven faults at 10×](#faults) | nothing lost or doubled, and no stall over 15 s | met after a fix: 13 s after a loss of power, and under 6 s otherwise in the last runs |
| [30,000 real depots](#three-nodes): the quick ones' p99 | ≤ 1.25 × the ordinary run's | 1.13 × in the median of three runs, and **1.29 ×** in the worst |
| the other depots' p99 when one node of three dies | ≤ 250 ms | **met in one run of three:** 260, 201 and 602 ms. [On one machine](r5-earlier-benchmarks.md#real-depots-and-retention) it was met in two: 190, 220 and 256 ms. |
| [From idle to 12×](#three-nodes), every second's p99 from the third on | ≤ 250 ms | **met in three runs of six,** and only with other cores for the tunnel |
| [The smallest cluster](#the-smallest-cluster) that carries 1× with one node dead | $1,500 a month | two nodes with `--put-budget 75`: $1,448 while both live |
| [0.5% of packets lost](#lost-packets), p99 | 100 ms | 101 ms |

Each figure is **one run** unless several are given, over **a tunnelled network**. [The journal](r3-4-separate-machines.md) has the runs that led to fixes, and [earlier rounds'](r2-separate-machines.md).

## Conditions

- All are virtual machines. **The network between them is tunnelled, which costs CPU:** a quarter of a machine's busy time went to the tunnel's own process, and
  a two-core machine is throttled once its kernel counts 1.6 cores. Processors differ by up to a factor of two, and now and then a machine stops for a second or two. Several clusters ran at once.
  The hosts are shared. Where a machine "lost" cores, that is the steal time which its kernel counted.
- Maintenance and tokens were on, and so was TLS on every link but those inside SeaweedFS. There were three catalog members, with `--catalog-latency 5ms`. No latency was added between nodes.
- For the loads the store was SeaweedFS on 7 to 31 machines, with one copy of each object. It synced each object's data, but not its index of names.
  In front of it was `tools/slowstore`, which holds each answer back until cloud latency (25 ms, log-normal) has passed. SeaweedFS itself took about 20 ms for a PUT, so this store is slower than the bundled one.
  The other runs used the bundled store with `--latency 25ms`, and pack stores with `--store-profile s3-express`.
- [`turntable bench`](../docs/reference/bench.md#from-several-machines) sent the load. With several shards it had `--share-read-back`: every write was found once in the history and every row counted, but only some rows' values were compared.

## Loads

Times are in milliseconds. Runs from `1b6da4f` on had all three of the journal's fixes besides. "Held back" is the share of writes that found all of their generator's connections in use.

| load | commit | seconds | p50 | p99 | a plain commit's p99 | held back | nodes' CPU a write |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 10× | `6d63176` | 1,200 | 66 | **138** | 141 | none | 0.37 |
| 10×, with pack stores | `6d63176` | 1,200 | 56 | 110 | 143 | none | 0.36 |
| 10×, with `--traffic uneven,backlog`, about 23 MB/s, three runs | `6d63176` | 40 | 71; 70; 66 | **7,741**; 148; 128 | 11,297; 127; 129 | 2%; none; none | 0.38 to 0.44 |
| 30×, from 14 four-core generators | `1b6da4f` | 300 | 91 | **200.4** | 146 | 0.2% | 0.22 |
| 30×, from six four-core generators | `4ac4067` and two fixes | 300 | 86 | **422** | 267 | 0.9% | 0.19 |
| 30×, from the same | `e278847` | 90 | 354 | **28,836** | | 47% | 0.25 |
| 60×, on eight cores each, with `--groups 16` | `6d63176` | 120 | 126 | **413** | 214 | 56 writes | 0.28 |
| 100×, on the same machines | `6d63176` | 120, and not checked | **up to 6,000** | **4,000 to 52,000,** in spans of 5 s | | | |
| 100×, on other such machines, in a trial build with 16 groups | `1b6da4f` | 120 | 100 | **387** | 730 | 0.7% | 0.19 |

- **At 10×** an upload takes 39 to 46 ms on average, or 30 to 33 with pack stores, and a commit 21 to 32. Without pack stores the middle second's p99 is 115 ms in a quiet minute, which leaves no room for anything.
  It was 129 over the first five minutes and 147 over the last, while the catalog leader's machine [lost more and more CPU](r3-4-separate-machines.md#the-drift-at-10). With pack stores those were 123 and 112.
- **Uneven writes** cost about as much as even ones. In the first run one of the five generators was short of memory, and the other four had a p99 of 142 ms.
- **At 30×** an upload takes about 57 ms, of which 16 are the wait for the next pack, and a commit 30. The holders and the hot tables' owners are nearly full, so this is close to the most that two cores carry.
  One node was evicted with no fault injected, and near the end p99 was 0.6 to 3.2 s for five seconds. With only six generators, their own TLS handshakes made each hiccup last 2 s.
- **At 60×** the limit was the catalog: a swap took 23 to 34 ms on average, and over 90 at p99. Its leader used 1.9 of eight cores but lost one or two, and the nodes lost 0.7 on average.
- **At 100×** the limit is the holder of a hot table's group, with about 37,000 writes a second. One whose machine lost two cores made 8 swaps a second, and never caught up after the cold start.
  The cluster refused the excess, and took some 270,000 writes a second. With four groups it [collapses](r3-4-separate-machines.md#four-groups-are-the-ceiling-at-100). **No load above 30× has been shown to stay under 250 ms.**

| cores busy at 30×, by each machine's kernel | has | busy | of which Turntable's process |
| --- | --- | --- | --- |
| the middle node | 2 | 0.9 | 0.33 |
| the busiest nodes, which hold a turn or own a hot table | 2 | 1.1 to 1.25 | 0.5 to 0.57 |
| the catalog's leader; its followers | 4 | 1.5; 1.0 | 1.0; 0.75 |
| each of SeaweedFS's eleven machines | 4 | 0.8 to 1.7 | |

Those are of the run with six generators. Measured from outside, with the cost of the virtual machine, the busiest nodes were at 87 to 92%.

## More nodes

Both ran for 90 s on the same 48 eight-core machines, with one or four nodes on each and `GOMAXPROCS=2`. The commit was `4ac4067` with two fixes.

| nodes | writes/s | peer messages a write | nodes' CPU a write | PUTs a write | p50 | p99 |
| --- | --- | --- | --- | --- | --- | --- |
| 48 | 3,000 | 4.71 | 0.83 ms | 0.087 | 41 | 63 |
| 192 | 12,000 | 4.90 | 0.69 ms | 0.023 | 52 | 107 |

## Three nodes

These runs alternated between `6d63176` and `e278847`, over the tunnelled network, with the bundled store. Times are in milliseconds.

| 30,000 [real depots](../docs/reference/bench.md#real-depots) at 1×, on four-core machines | `6d63176` | `e278847` |
| --- | --- | --- |
| the ordinary run's p99, over 30 s | 75; 76; 68 | |
| the quick depots' p99, after 25 s in which they connect | 85; **98**; 70 | |
| when a node is killed: the others' p99 for the next 5 s | **260**; 201; **602** | 166; 166; 215 |
| its 10,000 depots all write again within | 5,100; 5,500; 4,900 | 4,400; 4,800; 4,300 |

The older commit was better in every pair. But a surviving node's machine lost 0.1 to 0.4 of a core in each of the newer one's runs, and less in the older one's. Their profiles are alike, with handshakes at 39% and 36%.
So this neither shows a regression nor rules one out.

| from idle to 36,000 writes/s for 20 s, with up to 16,200 connections from three generators | `6d63176` | `e278847` |
| --- | --- | --- |
| the worst second's p99 from the third on, without TLS | **276**; **705**; 215 | 209; **395**; **279** |
| the whole run's p99 | 269; 721; 273 | 176; 233; 190 |
| the worst second's p99 from the third on, with TLS | 154; **651**; 164 | **340** |
| the whole run's p99 | 546; 836; 435 | 314 |

Each node had four cores of an eight-core machine. In the runs with 705 and 651, one of them lost 1.3 to 2.6 cores. The newer commit's first second is slower in every run, and we don't know why.
**On four-core machines, where the tunnel shares the cores, both commits collapsed** with TLS and up to 32,000 connections: p99 was over 20 s.

## Faults

The load was 10× with repeats and reads, through 48 two-core nodes with pack stores. Pauses and cuts lasted 20 s. No run lost, doubled or reordered a write.
A loss of power kills the processes, and drops what they had not synced.

| longest stall of other writers | `4ac4067` with hot tables apart | with repeats sharing their lookups | on `1b6da4f`, with pack reads bounded |
| --- | --- | --- | --- |
| the catalog and all four stores lose power for 9 s, counted from their restart | **over 22 s** | 13.0 s | |
| then all nodes restart, one every 2 s | **74 s** | 3.1 s, and 5.6 s once the store was full | |
| the busiest node paused | | 2.4 s | 0.3 s |
| the busiest holder cut off from its peers | | 2.3 s | 2.0 s |
| a split of 24 and 24 | | 6.8 s | 3.5 s |
| a zone cut off from everything: 16 nodes, a catalog member and a pack store | | 12.2 s | 2.5 s |
| the busiest node's machine destroyed | | 1.8 s | not during the load |

The 13 s are spent on the 270,000 writes that had piled up. The disk that can lose power held only 8 GB, and was full near the end of both restarts.
Writes went on, but the last five or six nodes could not join again.

![p50 and p99 through the loss of power and the restart of every node](r5-earlier-separate-machines-power.svg)

The plateaus below are clients that chose a paused or vanished node and waited out their own 10 s. The benchmark never learns to avoid one.

![p50 and p99 through the pause, the cut, the split and the loss of a zone](r5-earlier-separate-machines-faults.svg)

## The smallest cluster

Two two-core nodes carry 1× with one of them dead: the other then uses 0.75 of a core, tunnel included. The runs with both alive took two to four minutes on `6d63176`, and the others three on `4ac4067`.
The bill is [the benchmark's](../docs/reference/bench.md#the-bill) for 30 days, with two cores for each of two nodes and three catalog members at $26 a core.

| | p50 | p99 | store requests | traffic | storage | machines | in all |
| --- | --- | --- | --- | --- | --- | --- | --- |
| both alive, `--put-budget 75`, three runs | 60 to 62 | 190; 126; 107 | $941 | $118 | $128 | $260 | $1,446 to $1,448 |
| both alive, `--put-budget 60` | 62 | 114 | $758 | $115 | $129 | $260 | $1,262 |
| one dead, `--put-budget 80` | 55 | 104 | $1,030 | $30 | $128 | $260 | $1,448 |
| one dead, pack stores | 32 | 77 | $1,085 | $38 | $128 | $260 | **$1,513** |
| three alive, with neither, for one minute | 41 | 66 | $3,337 | $154 | $128 | $312 | **$3,931** |

## Lost packets

Six two-core nodes took 1× for 40 s, while every machine, the generator too, lost 0.5% of the packets that it sent. Without loss p99 is about 65 ms.

| TCP's least wait before it sends again | 50 ms | 20 ms | 8 ms |
| --- | --- | --- | --- |
| on links between nodes, and to the catalog | 137 | **101**, which is what nodes do | |
| on those, and on the nodes' end of links to clients and the store | 114 | 79 | 69 |

This needs Linux 6.15. The second row is left to the operator (`net.ipv4.tcp_rto_min_us`), because clients that put off their acknowledgments would get most answers twice.
