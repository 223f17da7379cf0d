# An hour of age in minutes

## The problem

[The peak day collapsed](r5-peak-day-hour.md) from causes that grow with time: the hot table's dedup filters and files, and the quiet tables' tails in the catalog.
The benchmark timed a new cluster's first minute, so no everyday run showed any of them. A real hour also needs hundreds of gigabytes for its packs.

## The options

Only the last was built. The others were ruled out by arithmetic.

| | |
| --- | --- |
| Send the hour faster | The cluster is near its limit at the load itself. |
| Run the real maintainer on made-up tails | A table has one checkpoint at a time, for about 150,000 writes a second. The hot table's 54 million would take six minutes, and be encoded three times. |
| Mock the effects, such as false hits of the filters | It shows only what one already believes, and no fix can be tried on it. |
| Put the tails' keys straight into the catalog | Holders, the peer cache and the version log would lack them, and each change to the catalog's layout would break it. |
| **Make the archives as they would end up, and send the tails** | Maintenance's own rules say where files and runs end (`maintain.Forecast`). The nodes' encoders make each once, side by side. The 400,000 writes of the tails go through the nodes. |

Each past write follows from its table and its number, so a lookup can be checked without a record, and nothing has to be read back.

## What it takes

All runs but the real hour below had a machine of 32 cores to themselves, three nodes of seven cores, `--cloud --store-profile s3`, and data in memory. The write path is that of `4b71e2c3`.
An hour at 30% of the peak day is 108 million writes. Ageing took 174, 178 and 189 s, of which about 48 were for the tails, and left 31 GB. At 33% it took 195 s.

## Is it the same as real age?

**The waits.** One run had 25,000 writes a second for eleven minutes, with lookups and followers. Another had `--age 8m`, and then three minutes. The host withheld 0.1%. Each column is one run, in ms.

| | really, minutes 1 to 3 | really, minutes 9 to 11 | `--age 8m`, minutes 1 to 3 |
| --- | --- | --- | --- |
| p50 | 82, 81, 81 | 83, 83, 84 | 82, 82, 82 |
| p99 | 234, 167, 156 | 193, 180, 188 | 191, 220, 184 |
| mean inside the cluster | 87, 84, 83 | 86, 87, 87 | 85, 86, 86 |
| dedup lookups, p99 | 51, 38, 44 | 47, 50, 48 | 57, 59, 57 |
| wait for the next swap, p99 | 25, 15, 16 | 27, 27, 31 | 18, 22, 25 |
| swap, p99 | 30, 23, 24 | 28, 32, 46 | 23, 25, 35 |
| a garbage collection, mean | 395, 420, 449 | 408, 425, 409 | 288, 315, 342 |
| GETs a second | 79, 91, 102 | 240, 262, 269 | 187, 189, 218 |
| the nodes' cores | 8.6, 7.9, 8.1 | 9.5, 9.7, 9.9 | 9.6, 9.0, 9.4 |

The waits agree, **but ten minutes add little to them, so this is a weak test.** The GETs and the CPU show more: the shortcut has most of their growth. It is somewhat kind to the catalog and the collector, and somewhat hard on the dedup lookups.

**The state.** The real hour ran at 2% of the peak day, on a machine that was too busy for its waits to mean anything.

| | 11 minutes at 25% | `--age 8m` and 3 more | an hour at 2% | `--age 1h` |
| --- | --- | --- | --- | --- |
| the hot table's rows, millions | 42.03 | 41.97 | 18.02 | 18.03 |
| its files' MiB | 1,323 | 1,321 | 569 | 568 |
| its final files; all files | 10; 21 | 10; 29 | 4; 15 | 4; 7 |
| its keys, millions; their runs | 4.22; 30 | 4.21; 26 | 1.55; 22 | 1.28; 16 |
| tables with an archive | 817 | 685 | 9,324 | 10,000 |
| versions in all tails | 354,731 | 380,367 | 83,105 | 87,030 |
| the catalog's file, MiB | 289 | 291 | 153 | 50 |

The counts of small files and runs go up and down with each compaction. After the hour the keys differ by one final run, which the shortcut had let expire.
The real hour's lookups made 50 to 70 GETs a second, and the shortcut's 170 in its first seconds, while its caches were empty.

## The drift of an hour

Each pair of columns is one command with `--age 1h --drift`, at 30% of the peak day and without the depots' tokens. It took 460 and 469 s. Each run is one minute, which includes one of the store's slow moments.

| ms | writes alone: new | aged | with lookups and followers: new | aged | aged, reads not throttled, two minutes |
| --- | --- | --- | --- | --- | --- |
| writes, p50 / p99 | 88 / 202 | 93 / 290 | 96 / 429 | 1,024 / 4,809 | 266 / 775 |
| PUT, mean / p99 | 62 / 101 | 62 / 101 | 67 / 181 | 79 / 188 | 76 / 189 |
| relay | 2.1 / 9 | 3.3 / 13 | 4.0 / 37 | 14 / 203 | 7.9 / 77 |
| dedup lookups | 1.7 / 48 | **5.9 / 71** | 1.8 / 50 | **148 / 3,219** | 5.0 / 128 |
| wait for the next swap | 4.3 / 25 | 5.8 / 44 | 5.4 / 37 | 64 / 466 | **58 / 242** |
| swap | 11 / 37 | 13 / 51 | 13 / 62 | 25 / 146 | 31 / 201 |
| wait for a stamp | 0.3 / 0 | 0.9 / 42 | 1.5 / 58 | 61 / 214 | **57 / 249** |
| a garbage collection | 51 / 80 | 107 / 195 | 420 / 783 | 530 / 799 | 335 / 474 |
| lookups that failed | | | | 81% | 8% |
| GETs a second | | 215 | | 12,793 | 19,100 |
| CPU that the host withheld | 0.1% | 0.1% | 2.0% | 0.1% | 0.8%, 0.1% |

- **The write path alone drifts by 90 ms at p99.** The dedup lookups' mean grows most. Swaps are slower, more writes need a stamp, and collections take twice as long.
- **With readers the aged cluster collapses.** Unthrottled, a lookup makes about 13 GETs, and the table has 12 lookup indexes. The second minute has no fewer than the first. That is over three times what [the store allows one table](r7-a-store-that-flatters-less.md), so the writes' dedup lookups are throttled too.
- **Without the throttle it is still three times slower at the median.** The machine was 81% busy, and most writes waited for a stamp, which means that their versions were anchors. Why was not traced.
- One run at 33% with a million tokens fell behind for good, but its host withheld 9%.

Every run passed its checks. No real hour at this load confirms these figures, and a real one would have met the collapse sooner, and so have other files by then.

## After the work for the peak day

`fea88877` ran the load with lookups and followers twice. There was no time for a third run, or to alternate with the old build. Both passed their checks, with no failed request and no eviction.

```sh
TMPDIR=/dev/shm bin/turntable bench --peak-day --scale 0.3 --depot-tokens=false --node-cores 7 --cloud --store-profile s3 \
  --plain-rate 0 --age 1h --warmup 20s --duration 1m
```

| ms | first run | second run |
| --- | --- | --- |
| writes, p50 / p99 / p99.9 | 86 / 182 / 432 | 81 / 144 / 399 |
| lookups, p50 / p99 | 14.8 / 106 | 13.9 / 104 |
| acknowledgment to follower, p50 / p99 | 3.6 / 22 | 4.0 / 24 |
| PUT, mean / p99 | 62 / 101 | 61 / 98 |
| earlier convoys | 3.6 / 32 | 1.1 / 16 |
| dedup lookups; wait for a stamp | 0 / 0; 0 / 0 | 0 / 0; 0.1 / 0 |
| wait for the next swap | 4.4 / 20 | 2.8 / 11 |
| swap | 10 / 21 | 8.9 / 17 |
| a garbage collection | 146 / 250 | 138 / 201 |
| GETs a second, of every kind | 426 | 352 |
| nodes' CPU a write | 0.35 | 0.35 |
| the largest node, MiB | 6,306 | 6,360 |
| the machine was busy; the host withheld | 55%; 0.1% | 53%; 0.1% |

**The collapse is gone, but the writes' target of 130 ms is missed.** Of the twelve spells of 5 s in each run, the one with the highest p99 had 442 and 411 ms. The others had 118 to 198, and 103 to 174.
The warm-up is not in these figures, and was worse: its worst 5 s had a p99 of 1,335 and 1,081 ms.

## Wrong guesses

- A write was expected to take 14 µs to make, and took 29 on a busy machine. The history's one shared compressor would have been the limit on 32 cores, so ageing has its own.
- The first ageing of many tables failed on a timeout of the store, because it had starved its own requests of CPU. A job is now tried again.
- With `--node-cores` the generator had only the 11 cores that were left, and a second cluster could not start on those.
- Moving the epoch on would make other tables forget their keys early. That was first a warning in the manual, and is now refused.
