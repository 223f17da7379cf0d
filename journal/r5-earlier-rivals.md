# An earlier build against Iceberg, Delta Lake and DuckLake

This was a page of the manual until `ecef575f`. Its "92 times" was dropped, because no one would run those formats with a commit for each small write. [Performance](../docs/performance.md) has the current figures.

Many writers, small batches, one table: Turntable took 1,229 writes a second from 48 writers, and the best rival 13.
If you can send everything through one batching process instead, every rival keeps up, at three to eleven times Turntable's median
wait, and takes bulk faster than Turntable does.

`make rivals` repeats the comparison in about 15 minutes. It needs Python and an installed Postgres, and starts everything itself.
`RIVALS_FLAGS=--help` lists its options.

## Conditions

- One 32-core machine with nothing else to do. Each cell is **one run** of 15 s, of commit `9586337`. Two earlier runs, of an older Turntable on a badly overloaded machine, are shown beside the first table.
- Everyone uses the bundled store, with 25 ms added to each request at the median and 125 ms at p99. The catalog is 5 ms away
  (`SELECT 1` measured 6.7 ms on the busy machine). For Turntable it is three etcd members, behind 48 nodes; for the rivals one Postgres 15, with no replica to wait for.
- A write is 20 parcel scans, the same for all, and made beforehand. Each writer is a Python process with its own connection.
- After each trial another client reads the whole table, and every value is compared. **No system lost or doubled a row, and none showed its writer an error.**

| system | set-up |
| --- | --- |
| Iceberg | PyIceberg 0.12 with its SQL catalog on Postgres, and s3fs (534 ms a write, against 778 with Arrow's file system). Its own retries, waiting 1 s at most (1.8 writes/s and 32 writers starved, against 1.9 and 39 with its default) |
| Delta Lake | `deltalake` 1.6.6, committing by conditional PUT, with its own retries and default checkpoints |
| DuckLake | DuckDB 1.5.5 on Postgres. Its own retries, after 10 ms growing by a tenth (about the default's rate, with 2 or 3 writers starved instead of 8 to 10) |
| DuckLake, inlined | the same, keeping inserts of up to 2,000 rows in Postgres |

Each may retry 1,000 times; their defaults would give up. No rival compacts its files here, which spares them work. Turntable does.

## 48 writers, each sending as fast as it is answered

| | writes/s | p50 | conflicts a write | writers that got no write in | writes/s on the overloaded machine |
| --- | --- | --- | --- | --- | --- |
| Iceberg | 2.1 | 17.9 s | 18 | 26 | 1.6, 1.8 |
| Delta Lake | 5.9 | 5.9 s | 29 | 3 | 5.5, 5.1 |
| DuckLake | 12.9 | 1.9 s | 19 | 1 | 5.3, 5.7 |
| DuckLake, inlined | 13.3 | 1.7 s | 18 | 1 | 7.3, 6.9 |
| **Turntable** | **1,229** | 36 ms | 0 | 0 | 772, 873 |

That is 92 times the best rival. Turntable's figure is only 48 writers divided by their wait: sent as they were due, it took 10,000 writes a second with a p99 of 97 ms.
A rival's commit is several round trips long, holds one writer's rows, and spoils every other commit under way.

With Postgres on the same host and no delay, DuckLake reached 20 writes/s (15 inlined), in one run on the busy machine. It would do better on a quiet one, and we did not repeat it.

## 300 writes a second

Writes arrive at random, and a wait is timed from when the write was due.

| 48 writers | p50 ms | p99 ms |
| --- | --- | --- |
| any rival | about 6% of the writes at most were answered within 20 s | |
| Turntable, one request at a time from each writer | 41 | 113 |
| Turntable, each write sent when it is due | 37 | 77 |

## Their best case: one process batches for everyone

It commits all that has arrived, and then starts again. It is handed the rows for free: no network, no parsing, and no care for
what happens when it dies. The cells are p50 / p99 in ms.

| | 300 writes/s | 3,000 | 30,000 |
| --- | --- | --- | --- |
| Iceberg | 699 / 1,117 | 795 / 1,235 | 1,282 / 1,860 |
| Delta Lake | 406 / 640 | 459 / 888 | 1,020 / 1,535 |
| DuckLake | 194 / 377 | 208 / 365 | **394 / 646** |
| DuckLake, inlined | 196 / 302 | 200 / 332 | 406 / 684 |
| Turntable, from the same one process | **61 / 150** | **74 / 190** | fell behind: 15,689 writes/s |

## One write to a quiet table, and a second client that looks it up

Medians of 15 writes, in ms from the write's start. Every system showed the row at the first attempt.

| | acknowledged | the other client has the row |
| --- | --- | --- |
| Iceberg | 466 | 841 |
| Delta Lake | 276 | 582 |
| DuckLake | 132 | 324 |
| DuckLake, inlined | 92 | 225 |
| Turntable, read through another node | 41 | 77 |
| Turntable, read by DuckDB through `/iceberg` | 39 | 286 |

## Where they win

- **Bulk from one process.** All of them took 600,000 rows a second, written straight from Arrow to Parquet. Turntable, sent NDJSON one
  request at a time, took about 310,000.
- **Fresh rows in DuckDB.** Inlined DuckLake has them sooner than Turntable's Iceberg view does. With Postgres next door it takes
  49 ms to write and 107 ms to see, and its batcher 98 / 245 ms at 300 writes/s: close to Turntable.
- **Less to run.** Delta Lake needs only a bucket, and the others a Postgres. They also update rows. Turntable only appends and deletes.

Java's and Go's Iceberg writers, and Iceberg behind a REST catalog, were not tried. They spend less CPU than PyIceberg, but make much the same round trips.
