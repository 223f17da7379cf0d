# What the first fixes of this round cost

Many fixes touch the path of a write or a read, so we timed them together against `143dcc3b`.

**Method.** `turntable bench --plain-rate 0 --cloud --store-profile s3 --warmup 5s`, on one otherwise idle machine with 32 cores. Each build ran three times, in turn.
One load had 48 nodes for 25 s. The other had 3 nodes for 10 s, with `--consumers 2 --probes lookup,read_back`.

| measure | `143dcc3b` | with the fixes |
| --- | --- | --- |
| 48 nodes, p50 of a write in the 5 s windows from 10 to 25 s | 73.2 to 77.8 ms | 73.7 to 76.3 ms |
| the same, p99 | 96.3 to 109.6 ms | 95.2 to 101.4 ms |
| 48 nodes, p99 in each run's last window | 290.8, 290.8, 284.7 ms | 255.0, 301.1, 262.1 ms |
| 3 nodes, p99 of a write | 97.5, 98.2, 95.5 ms | 97.8, 97.0, 93.7 ms |
| 3 nodes, p50 from a write to its Kafka consumer | 80.4, 81.5, 79.6 ms | 94.0, 92.9, 91.1 ms |
| the same, p99 | 107.0, 107.7, 103.7 ms | 126.7, 122.8, 119.7 ms |
| CPU time of both loads | 418, 456, 384 s | 396, 410, 379 s |

**Writes cost what they did,** within the scatter. **A Kafka consumer gets a record about 12 ms later, and 17 ms later at the p99.**
We put that down to each fetch now waiting for a poll of the catalog that began after it, but did not time that change alone. We keep it, since a fetch could otherwise serve rows whose delete had been acknowledged.

**Not timed:** any run with faults, `load` and CSV, Debezium's events, the holds for engines' commits, and the fixes that came after this measurement.
Those are the pause between dials of a silent store, the planning of replays, full stores, and the mending of what the tests of the fixes found.
