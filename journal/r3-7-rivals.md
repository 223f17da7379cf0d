# Comparing with what a user would build

The first comparison set Turntable against libraries that commit one write at a time, and reported "92 times the best rival". Nobody would build that,
and plain Postgres beat Turntable threefold in the same test. [docs/rivals.md](../docs/rivals.md) has the comparison that replaced it. This entry has the choices, and the old figures.

## Choices, and wrong guesses

The figures in this section are single short runs on eight cores of a busy machine. They chose settings, and are not results.

- **One table, not 400.** A batcher would have to make 400 commits a round, and the sink thousands of files. A user of either would use one table, so all systems get that.
- **One distance.** Turntable's nodes are 5 ms apart here and 1 ms in its own benchmarks, because the rivals' replicas are 5 ms apart.
- **No ClickHouse server could be installed.** Debian's is 18.16, which is older than asynchronous inserts. chdb accepts `async_insert=1` and ignores it: an insert with a timeout of 1 s
  returned in 8 ms, and flushing the queue fails because there is none. So its engine sits behind our batcher, and is labelled as a stand-in. 60,000 rows took it 180 ms inside the statement, and 65 to 110 ms from a file.
- **The sink 1.12 does not start on Kafka 4.4**, which no longer has `AppInfoParser` where the sink looks for it. It runs on 4.3.
- **An idle sink task answers a commit request only when Connect next flushes offsets**, once a minute by default. The last rows of a load took 71 s to appear. With that interval at 100 ms they take about 4 s.
- **A few shared producers were not Kafka's best case**, as we had guessed. A broker takes one request of a connection at a time, replication included.
  Six producers with a linger of 2 ms waited 83 ms at the median, and 48 with none 20 to 35 ms.
- **Java's compilers** used two of Kafka's five or six cores after the warm-up, so their threads are not counted.
- **The batcher first spoke HTTP/2**, and the driver was then over 500 ms late at 48,000 writes a second, with a committer that only slept. With `net/rpc` it was 3 to 11 ms late.
  At 96,000 the two still fell behind, on ten cores. A larger pipe to the committer took the median at 48,000 from 385 to 210 ms.
- **Iceberg is written from Java**, as its advocate would. A commit takes about 300 ms besides its data files. We expected that to halve PyIceberg's wait, but on the busy machine both were near 800 ms.
  Merging 20 manifests held writes up for over a second, so 5 are merged at a time.
- **An idle standby must follow the table.** Delta Lake's took 4.3 s to take over, and 1.1 to 2.1 s once it read the log every second.
- **DuckLake's inlining is off.** A batch has thousands of rows, and the old runs below show no gain from it behind a batcher.

## The old figures

### Conditions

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

### 48 writers, each sending as fast as it is answered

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

### 300 writes a second

Writes arrive at random, and a wait is timed from when the write was due.

| 48 writers | p50 ms | p99 ms |
| --- | --- | --- |
| any rival | about 6% of the writes at most were answered within 20 s | |
| Turntable, one request at a time from each writer | 41 | 113 |
| Turntable, each write sent when it is due | 37 | 77 |

### Their best case: one process batches for everyone

It commits all that has arrived, and then starts again. It is handed the rows for free: no network, no parsing, and no care for
what happens when it dies. The cells are p50 / p99 in ms.

| | 300 writes/s | 3,000 | 30,000 |
| --- | --- | --- | --- |
| Iceberg | 699 / 1,117 | 795 / 1,235 | 1,282 / 1,860 |
| Delta Lake | 406 / 640 | 459 / 888 | 1,020 / 1,535 |
| DuckLake | 194 / 377 | 208 / 365 | **394 / 646** |
| DuckLake, inlined | 196 / 302 | 200 / 332 | 406 / 684 |
| Turntable, from the same one process | **61 / 150** | **74 / 190** | fell behind: 15,689 writes/s |

### One write to a quiet table, and a second client that looks it up

Medians of 15 writes, in ms from the write's start. Every system showed the row at the first attempt.

| | acknowledged | the other client has the row |
| --- | --- | --- |
| Iceberg | 466 | 841 |
| Delta Lake | 276 | 582 |
| DuckLake | 132 | 324 |
| DuckLake, inlined | 92 | 225 |
| Turntable, read through another node | 41 | 77 |
| Turntable, read by DuckDB through `/iceberg` | 39 | 286 |
