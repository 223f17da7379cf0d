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

**Not timed:** a cold restart and a paused store with impatient depots, a rolling restart, Debezium's events, groups' lags, and engines' commits.
