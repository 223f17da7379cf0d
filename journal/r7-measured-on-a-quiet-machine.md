# Measured on a quiet machine

Most of the changes for [the first hour](r7-the-first-hour.md) were made on an overloaded machine, and only profiles say what each gains. These runs time them together, on 32 cores that ran nothing else. Each cell has three runs, which alternated with the other build's.

## The brief's load

```sh
turntable bench --plain-rate 0 --cloud --store-profile s3 --warmup 5s --duration 55s --nodes 48 --traffic uneven
```

| | `4b71e2c3` | `68bea3ff` |
| --- | --- | --- |
| p50 in ms | 73, 72, 71 | 72, 71, 70 |
| p99 of all tables | 103, 97, 97 | 96, 95, 97 |
| p99 of the hottest | 101, 98, 97 | 94, 94, 95 |
| the nodes' CPU for a write, ms | 1.49, 1.39, 1.26 | 1.71, 1.53, 1.52 |
| bytes between nodes for a write | 2,050 | 2,390 to 2,500 |
| seconds for which the cores waited for their host | 3.1, 1.1, 0.3 | 2.3, 0.6, 0.5 |

Every check passed. **The target of 100 ms is met, but the quiet host did that:** the old build nearly meets it too, and [a busier host](r7-the-last-milliseconds.md#with-uneven-sizes) gave 109 to 137. The nodes take a tenth more CPU than they did.

## An aged cluster

This is [30% of the peak day](r7-ageing.md#after-the-work-for-the-peak-day), but with `--age 20m`, since six runs at an hour did not fit.

| | `d93895b8` | `68bea3ff` |
| --- | --- | --- |
| seconds for which the cores waited for their host | 1,051; 48; 92 | 43; 2; 547 |
| writes, p50 in ms | 86, 82, 85 | 79, 77, 90 |
| writes, p99 | 261, 150, 218 | 111, 115, 209 |
| lookups, p50 | 15.4, 14.5, 15.0 | 14.6, 13.9, 23.5 |
| lookups, p99 | 163, 103, 124 | 97, 98, 145 |
| followers, p99 | 73, 35, 30 | 12; 23; 2,699 |
| the nodes' CPU for a write, µs | 370, 362, 370 | 307, 300, 333 |

Every check passed. The CPU is 17% less. The waits follow the host, and the two runs with the most alike hosts had p99s of 150 and 111. We did not trace the followers' 2.7 s.

## A starved holder, and a pause of everything

This repeats [a comparison that a busy host had spoilt](r7-a-slow-machine-costs-its-share.md#what-was-measured), at `--scale 0.24`. The newer build also has the swaps in flight and the other later changes.

| | `4c8e4ff5` | `6e3cfcbe` |
| --- | --- | --- |
| p50 in s | 7.5, 1.0, 2.2 | 0.10, 0.10, 0.24 |
| p99 in s | 21.6, 16.5, 16.4 | 7.1, 5.6, 10.4 |
| others' longest stall while the holder starved, in s | 9.5, 1.1, 1.0 | 0.72, 0.65, 0.66 |
| the same after the pause | 23.1, 8.5, 13.5 | 5.1, 3.7, 7.0 |
| runs that broke promise 4 | 1 | 0 |
| seconds for which the cores waited for their host | 97, 1, 108 | 44, 2, 4 |

The host favoured the newer build in two pairs. The second pair had equal hosts, and shows the gain too.
