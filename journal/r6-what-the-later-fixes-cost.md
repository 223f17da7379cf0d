# What the later fixes cost

These add checksums on the catalog's values, a note before each answer of a catalog member, and the changes to admission, membership and the peer cache.

**Method.** `turntable bench --nodes 48 --plain-rate 0 --cloud --store-profile s3`, on one otherwise idle machine with 32 cores: 15 s without faults, and then a run with `--faults kill,pause,pause-catalog,kill-store,kill-two-thirds`.
`143dcc3b` and `fb469ead` ran three times each, in turn.

| without faults, in ms | `143dcc3b` | with the fixes |
| --- | --- | --- |
| p50 of a write | 76.2, 76.2, 74.5 | 73.9, 74.7, 81.6 |
| p99 | 104.8, 101.4, 99.4 | 97.4, 97.4, 110.3 |

| the longest stall of other writers, in seconds | `143dcc3b` | with the fixes |
| --- | --- | --- |
| kill | 0.50, 0.39, 0.33 | 0.33, 0.40, 0.35 |
| pause | 0.84, 0.76, 0.84 | 0.83, 0.91, 0.96 |
| pause-catalog | 6.2, 7.7, 8.9 | 6.0, 7.4, 4.1 |
| kill-store | 5.5, 5.2, 6.9 | 5.3, 6.0, 5.5 |
| kill-two-thirds | 12.2, 13.1, 44.0 | 9.0, 11.0, 8.9 |

The host withheld much CPU from the third pair: 457 s from the old build, whose check then failed, and 197 s from the new one. It withheld 7 to 74 s from the others. Every other check passed.

**A write costs what it did,** within the scatter. **The last stall is shorter, but one run of three is still over the 10 s that we want.** We did not time any fix alone.

## Restarts

These ran in the same way, at `1df9ef49`. Depots of the first two rows had `--impatience 5s`. Every check passed.

| the longest stall, in seconds | `143dcc3b` | with the fixes |
| --- | --- | --- |
| the last of `--fault-length 8s --faults kill,pause,pause-catalog,kill-all` | 10.0, 6.6, 7.6 | 7.5, 7.7, 6.6 |
| the worse of two `pause-store-kill` | It lacks that fault. | 1.7, 1.9, 2.0 |
| `--nodes 24 --zones 3 --scale 2 --faults rolling-restart` | 8.4, 6.6, 3.9 | 11.5, 10.0, 7.2 |

**The rolling restart's longest stall was about 3 s longer in each pair.** [One likely cause](r6-a-rolling-restart-kept-the-gate-shut.md) has since been fixed.

**Not timed:** Debezium's events, groups' lags, and engines' commits.

## The round's last fixes

The same command without faults, for 15 s, with `143dcc3b` and `923f2d23` in turn. Every check passed.

| a write, in ms | `143dcc3b` | with the fixes |
| --- | --- | --- |
| p50 | 75.8, 75.0, 76.4 | 76.5, 76.0, 75.1 |
| p99 | 103.3, 99.4, 226.9 | 100.9, 100.2, 244.6 |

The third pair's p99 was over twice the others' in both builds, which we did not trace. A write uploaded 9.5 to 9.8 kB, against 7.3 to 9.4. Reads of changes and Debezium's batches were not timed.

## The fixes after those

The same, with `143dcc3b` and `922786bd`. Every check passed. The host withheld much CPU from half of the runs, and the p50 follows that in both builds, so these runs could hide a cost.

| | `143dcc3b` | with the fixes |
| --- | --- | --- |
| p50 of a write, in ms | 76.1, 90.4, 83.7 | 105.0, 74.6, 96.3 |
| p99 | 240.6, 231.6, 117.7 | 361.5, 220.9, 249.7 |
| CPU withheld, in s | 9, 240, 51 | 346, 19, 267 |

This load is HTTP appends. The changed paths of Kafka's repeats, lags and Debezium were not timed.
