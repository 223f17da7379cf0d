# What this round's fixes cost under faults

**Method.** `turntable bench --nodes 48 --plain-rate 0 --cloud --store-profile s3 --faults kill,pause,pause-catalog,kill-store,kill-two-thirds`, on one otherwise idle machine with 32 cores.
`143dcc3b` and `67fda9cc` ran three times each, in turn. Every run's check of the promises passed.

| the longest stall of other writers, in seconds | `143dcc3b` | with the fixes |
| --- | --- | --- |
| kill | 0.51, 0.32, 0.35 | 0.33, 0.41, 0.29 |
| pause | 0.79, 0.82, 0.90 | 0.85, 0.77, 0.84 |
| pause-catalog | 7.4, 7.9, 4.3 | 7.1, 7.2, 5.1 |
| kill-store | 3.9, 5.6, 6.5 | 5.3, 5.9, 5.4 |
| kill-two-thirds | 10.6, 14.9, 7.6 | 11.8, 13.3, 3.1 |

| over the whole run | `143dcc3b` | with the fixes |
| --- | --- | --- |
| p50 of a write, in ms | 182, 353, 223 | 376, 1,095, 118 |
| p99, in s, which includes the outages of 20 s | 27.6, 43.9, 23.1 | 47.0, 54.6, 22.0 |
| CPU time, in s | 1,592, 1,711, 1,615 | 1,617, 1,879, 1,508 |

The runs scatter too much to show a difference. The fixes have both the best run and the worst. **The last fault's stall is not yet under the 10 s that we want,** and no cause has been traced.

**Not timed:** reads and consumers of keyed tables, Debezium's events, engines' commits, failover on a crowded machine, and the later check of the store's room before each write.
One measurement had a keyed table's consumer catch up with 3 million rows in 16.5 s beside seven deletes a second, where `143dcc3b` took 1.1 s and delivered the deleted rows.
