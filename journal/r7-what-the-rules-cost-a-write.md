# What the rules cost a write

## The problem

Since `4b71e2c3`, the write path has gained rules against losses and wrong answers, [keyed digests](r7-keyed-digests.md) and [finer stages](r7-stages-of-the-wait.md).
Does the benchmark's check still pass at the standard load, and does a write wait longer or take more CPU?

## The method

`4b71e2c3` (old) and `c431b983` (new) ran in turn, three times each, on a virtual machine of 32 cores (AMD EPYC) that ran nothing else. Its host had other tenants. No run was left out.

```sh
go build -o bin/turntable ./cmd/turntable
bin/turntable bench --nodes 48 --cloud --store-profile s3 --traffic uneven --plain-rate 0 --warmup 5s --duration 45s
```

That is 3,000 writes a second to 400 tables, of which a few are hot. A write has 1 to 2,000 rows and goes to a random node. Each run has one of the store's slow moments.
The old build does not report the CPU that the host withheld. So for both it is the share of `steal` in `/proc/stat`, read every 5 s from the cluster's start to the end of the check.

## The figures

The runs are in the order in which they were made. Times are in ms.

| build | check | p50 | p99 | p99.9 | longest | hottest table's p99 | nodes' CPU a write | catalog's CPU a write | withheld | withheld in the worst 5 s |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| old | passed | 75.6 | 111.3 | 282.6 | 340.7 | 124.2 | 1.424 | 0.706 | 0.05% | 0.10% |
| new | passed | 74.2 | 105.6 | 312.8 | 360.2 | 106.5 | 1.351 | 0.647 | 0.04% | 0.11% |
| old | passed | 74.6 | 101.4 | 280.3 | 330.5 | 101.1 | 1.405 | 0.667 | 0.32% | 1.42% |
| new | passed | 75.7 | 107.8 | 331.5 | 393.7 | 105.2 | 1.426 | 0.682 | 0.05% | 0.11% |
| old | passed | 75.4 | 106.0 | 294.1 | 340.2 | 102.8 | 1.366 | 0.670 | 0.05% | 0.07% |
| new | passed | 74.7 | 103.0 | 292.9 | 344.3 | 101.9 | 1.326 | 0.653 | 0.03% | 0.06% |
| **old, median** | | 75.4 | 106.0 | 282.6 | 340.2 | 102.8 | 1.405 | 0.670 | | |
| **new, median** | | 74.7 | 105.6 | 312.8 | 360.2 | 105.2 | 1.351 | 0.653 | | |

Every run checked 2,992,533 rows. None had a failed write, a 429, a 503 or an eviction. Each made 250 to 252 PUTs a second and 0.019 GETs a write, and the generator was 1.3 ms late at p99.

## What they show

- **The check passes** at this load.
- **No cost shows at p50 or p99.** The new medians are inside the old range. Both builds **miss** the target of 100 ms at p99 in every run.
- **No cost shows in the nodes' CPU.** The new median is 4% lower, but the ranges overlap and the highest run is a new one, so that is no gain either.
- **The slowest writes were slower.** The median p99.9 is 11% higher, and two of the three new runs are above every old one. The longest wait of each new run is above all the old ones.

## What they don't show

- **Why the slowest writes were slower.** The p99.9 rests on 135 writes, and a slow moment of 300 ms meets about 900. So it probably follows the times drawn for the few dozen PUTs of that moment.
  Three runs can't tell that chance from a real cost, and it was not looked into.
- **The nodes' change alone.** Each build ran its own store and generator, and [the new store gives a GET 12 ms for each MiB](r7-a-store-that-flatters-less.md).
  That counts against the new build. With 57 GETs a second it should matter little, but it was not measured apart. `--binary` would put both builds on one store.
- **A small cost, or any one rule's.** The builds are 218 commits apart, so a saving may hide a cost. The 48 nodes are mostly idle, and one build's runs differ by up to 0.1 ms of CPU a write.
  That is nearly half of [a write's whole cost on busy nodes](r5-cpu-of-a-write.md#cpu).
- **That the rules work, or what they cost when they apply.** These runs had no fault, restore, delete, keyed table or Kafka client. The cluster was under a minute old, and S3's latency was imitated.
