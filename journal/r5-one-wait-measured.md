# One wait for the store, measured

[Lanes](r5-lanes.md) and [their hedging](r5-hedging.md) were chosen on a model. This entry has what real processes did. Both changes are in every "after", with all else since `52f489f5`, so it says nothing of what each gains alone.

## Method

Before is `52f489f5`, which waits for the store twice. Each build ran its own generator and stores, three times, alternately, on a quiet 32-core machine.
[The benchmarks](r5-earlier-benchmarks.md#a-writes-wait) have each row's flags and build, and say which ran side by side. No run broke a promise. Waits are in ms, in the order of the runs.

| | | p50 | p99, all tables | p99, hottest | PUTs/s | $ a month |
| --- | --- | --- | --- | --- | --- | --- |
| 1×, 48 nodes | before | 135, 132, 133 | 175, 172, 175 | 177, 171, 174 | 252–254 | 3,939, 3,945, 3,963 |
| | after | 74, 73, 74 | 105, 107, 143 | 106, 109, 154 | 253–254 | 3,973, 4,006, 3,947 |
| 5 writes/s | before | 147–151 | 224, 221, 230 | 198, 221, 176 | 11.5 | 166 |
| | after | 68–69 | 101, 104, 110 | 94, 89, 89 | 22 | 301 |
| 10×, 12 nodes | before | 179, 173, 173 | 288, 233, 242 | 280, 237, 242 | 290 | |
| | after | 153, 109, 136 | 301, 264, 269 | 316, 251, 281 | 404, 290, 402 | |
| `--put-budget 60`, 48 nodes | before | 182, 179, 179 | 250, 244, 243 | 250, 242, 239 | 57 | 1,367, 1,356, 1,361 |
| | after | 96, 95, 95 | 145, 141, 141 | 143, 141, 142 | 57 | 1,363, 1,348, 1,366 |
| deletes, 3 nodes | before | 136, 133, 133 | 178, 174, 175 | 183, 178, 180 | 254–257 | 3,814, 3,822, 3,800 |
| | after | 76, 74, 75 | 132, 149, 115 | 167, 187, 164 | 256 | 3,839, 3,842, 3,842 |
| Express, 3 nodes | before | 51, 49, 50 | 73, 77, 72 | 73, 77, 72 | 308 | 1,502, 1,521, 1,495 |
| | after | 34, 32, 32 | 56, 47, 51 | 55, 48, 52 | 376–389 | 1,730, 1,773, 1,765 |
| a local disk, 3 nodes | before | 17.4, 16.7, 17.5 | 33, 32, 30 | 33, 31, 29 | 295–296 | |
| | after | 9.4, 8.9, 8.6 | 20, 21, 24 | 20, 20, 25 | 2,066–2,075 | |

At 1×, versions rose from 1,650 a second to 2,280, since each convoy is one. The nodes' CPU a write fell from 1.27–1.39 ms to 1.20–1.26.

## The misses

The rooflines are **modelled,** with the imitation's latencies and no cost for CPU or for etcd's load. The model came within 3 ms of five earlier measurements at 1×.

| p99 | the hedged PUT alone | with the commit | target | measured, all tables |
| --- | --- | --- | --- | --- |
| 1× | 86 | 99 to 102 | 100 | 105, 107, 143 |
| 5 writes/s | 76 | 89 | 100 | 101, 104, 110 |
| 10× | 94; 132 with few copies | 118; 158 with few copies | 130 | 301, 264, 269 |
| `--put-budget 60` | | 127, at 63 packs a second | 140 | 145, 141, 141 |
| deletes | | 127 | 130 | 132, 149, 115 |
| Express | | 43 | 42 | 56, 47, 51 |
| a local disk | | 16 | 12 | 20, 21, 24 |

- **1×.** The median is the model's 73, and two runs' p99 is within 8% of it. We don't know why the third had 143: its median and PUTs were the same.
  The target is at the roofline for 250 PUTs a second. The model gives 88 for twice as many, at $7,200 a month. The bill was to be no larger, and its median rose by 0.7%, with ranges that overlap.
- **5 writes/s.** The wait is less than half, for $135 a month more. The median is 6 ms above the model's 62. With 267 writes a run, p99 rests on three of them.
- **10×.** The median gained, but **p99 was worse than before in each pair of runs,** and is over twice the roofline. The store's latency does not explain that.
  Scratch builds on a noisy host, for 12 s after 10, had 511, 149 and 308 with 120 versions a swap, and 309, 199 and 229 with 500. Those ranges overlap.
- **The budget.** It misses by 1 to 5 ms, and by $48 to $66. The model spends 63 PUTs a second on packs, where the cluster made 57 in all.
- **Deletes.** A delete is an anchor, and the writes behind it wait for its stamp. So **the hottest table's p99 hardly gained:** 164 to 187, against 178 to 183.
  The target is for deletes on all four hot tables, and `bench` makes them only on the hottest. With all four, the figure for all tables should be worse.
- **Express.** The target is below the roofline of the model, which makes 301 PUTs a second. The cluster now makes a quarter more than before, and **its bill rose by about $250.**
  An earlier build with one wait had 44 to 47 ms at 300, in other runs. So these runs, which shared a disk with two other clusters, show no gain from the shorter gap.
- **A local disk.** The median is below the model's 11. Seven times as many packs **doubled the nodes' CPU,** from 0.43–0.45 ms a write to 0.98–1.01. Four stores and three catalog members sync to one disk.

## Without a "before"

- **[PUTs whose times go together](r5-earlier-benchmarks.md#when-slow-puts-come-together)** gave a p99 of 152, 132 and 126 at 1×. No one has checked which profile is nearer to Amazon S3.
- **[A kill](r5-earlier-benchmarks.md#when-a-node-fails)** stalled others for 419 to 442 ms, and a pause for 771 to 794. The older 92 to 222 for a kill had a quicker store, so we can't say whether lanes made it worse.
- **The fault runs' median was 136 to 157, which is that of two waits.** They send repeats, and a repeat makes an anchor, so we suspect those. `--traffic repeats` without faults would tell, and was not run.
