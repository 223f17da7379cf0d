# One wait for the store, measured

[Lanes](r5-lanes.md) and [their hedging](r5-hedging.md) were chosen on a model. This entry has what real processes did. Both changes are in every "after", with all else since `52f489f5`, so it says nothing of what each gains alone.

## Method

Before is `52f489f5`, which waits for the store twice. Each build ran its own generator and stores, three times, alternately, on a quiet 32-core machine.
[The benchmarks](../docs/benchmarks.md#a-writes-wait) have each row's flags and build, and say which ran side by side. No run broke a promise. Waits are in ms, in the order of the runs.

| | | p50 | p99, all tables | p99, hottest | PUTs/s | $ a month |
| --- | --- | --- | --- | --- | --- | --- |
| 1×, 48 nodes | before | 135, 132, 133 | 175, 172, 175 | 177, 171, 174 | 252–254 | 3,939, 3,945, 3,963 |
| | after | 74, 73, 74 | 105, 107, 143 | 106, 109, 154 | 253–254 | 3,973, 4,006, 3,947 |
| 5 writes/s | before | 147–151 | 224, 221, 230 | 198, 221, 176 | 11.5 | 166 |
| | after | 68–69 | 101, 104, 110 | 94, 89, 89 | 22 | 301 |
| 10×, 12 nodes | before | 179, 173, 173 | 288, 233, 242 | 280, 237, 242 | 290 | |
| | after | 153, 109, 136 | 301, 264, 269 | 316, 251, 281 | 404, 290, 402 | |

At 1×, versions rose from 1,650 a second to 2,280, since each convoy is one. The nodes' CPU a write fell from 1.27–1.39 ms to 1.20–1.26.

## The misses

The rooflines are **modelled,** with the imitation's latencies and no cost for CPU or for etcd's load. The model came within 3 ms of five earlier measurements at 1×.

| p99 | the hedged PUT alone | with the commit | target | measured, all tables |
| --- | --- | --- | --- | --- |
| 1× | 86 | 99 to 102 | 100 | 105, 107, 143 |
| 5 writes/s | 76 | 89 | 100 | 101, 104, 110 |
| 10× | 94; 132 with few copies | 118; 158 with few copies | 130 | 301, 264, 269 |

- **1×.** The median is the model's 73, and two runs' p99 is within 8% of it. We don't know why the third had 143: its median and PUTs were the same.
  The target is at the roofline for 250 PUTs a second. The model gives 88 for twice as many, at $7,200 a month. The bill was to be no larger, and its median rose by 0.7%, with ranges that overlap.
- **5 writes/s.** The wait is less than half, for $135 a month more. The median is 6 ms above the model's 62. With 267 writes a run, p99 rests on three of them.
- **10×.** The median gained, but **p99 was worse than before in each pair of runs,** and is over twice the roofline. The store's latency does not explain that.
