# Beside Kafka and replicated Postgres

## The problem

We had compared Turntable only with [table formats](r5-earlier-rivals.md), each made to commit every small write by itself. No one would run them so, and "92 times the best rival" said little.
Someone with many small writers would weigh us against Kafka or Postgres. `make peers` now runs those beside us, in about six minutes.

## Method

- **One machine** with 32 cores and one virtual disk (ext4) ran nothing else. Each system's processes shared 12 cores, and the generator had 16 others. No latency was added.
- **The load** is that of `turntable bench`: random arrivals of about 20 new rows, to 100 tables of which four have 46%. A wait counts from when the write was due.
  There are 900 writers. Each is a client of its own with one write in flight, and nothing is compressed on the way.
- **A run** starts the system afresh, and warms it for 15 s at 12,000 writes/s. It then measures 8 s each at 3,000, at 20,000, and at more than any system can take.
- **Every row is read back** and compared. It must be there once, in its table, as it was sent. No system failed that, and no write failed.
- **Until a row can be read** is from when its write was due until another client has it, for about 200 writes of one table. So its p99 rests on two or three.
  Postgres's primary finds the row by the write's key. Turntable looks for its parcel among the rows since the last probe. Kafka has no query, so a waiting consumer gets it.

| system | set-up | an answer means |
| --- | --- | --- |
| Kafka 4.1.0 | three brokers, idempotent producers, `acks=all`, and no partition with over 1% of the load | three brokers have it **in memory** |
| Kafka with fsync | also `log.flush.interval.messages=1`, 32 I/O threads and 8 fetchers | three brokers have synced it |
| Postgres 15.18 | a primary and two standbys, a `COPY` of CSV, and a unique index with one entry for each write | the primary and one standby have synced it |
| Turntable | `up --nodes 3 --catalog-members 3 --pack-stores 3` | two pack stores and two catalog members have synced it |

The command runs Turntable in three ways: with the Go client as it comes, with that client and the writer's own producer and sequence ("named"), and with the producers that Kafka got.

## Results

Each cell has three runs in their order, and the systems took turns. Turntable was that of `0b70b6c7`. Times are in ms. CPU is that of all servers, with our four stores, and without the JVM's compilers.

| 3,000 writes/s | p50 | p99 | until it can be read, p50 | and p99 | CPU a write |
| --- | --- | --- | --- | --- | --- |
| Postgres | 1.8, 2.1, 1.9 | 2.8, 4.3, 3.1 | 2.3, 2.8, 2.6 | 3.3, 4.7, 4.1 | 0.71, 0.83, 0.76 |
| Kafka | 2.1, 1.9, 1.8 | 6.8, 6.1, 6.4 | 2.3, 2.1, 2.1 | 7.7, 9.6, 5.0 | 1.21, 1.15, 1.08 |
| Kafka with fsync | 37, 19, 17 | 154, 92, 114 | 30, 27, 15 | 95, 86, 80 | 1.87, 1.79, 1.78 |
| Turntable, Kafka producers | 13, 12, 10 | 33, 30, 24 | 18, 17, 15 | 83, 40, 42 | 2.78, 2.75, 2.75 |
| Turntable, named | fell behind | | | | 2.86, 2.76, 2.90 |

| | p50 at 20,000 writes/s | p99 there | CPU a write there | highest rate, writes/s | CPU a write there |
| --- | --- | --- | --- | --- | --- |
| Postgres | 2.8, 6.3, 3.8 | 28, 85, 34 | 0.42, 0.46, 0.45 | 22,000, 24,000, 22,600 | 0.42, 0.39, 0.41 |
| Kafka | 4.7, 2.7, 2.9 | 152, 21, 13 | 0.42, 0.41, 0.40 | 44,500, 57,900, 63,800 | 0.22, 0.17, 0.15 |
| Kafka with fsync | fell behind | | | 5,600, 5,300, 5,600 | 0.95, 0.97, 0.93 |
| Turntable, Kafka producers | 67, 26, 21 | 345, 176, 191 | 0.48, 0.48, 0.47 | 29,500, 29,700, 30,900 | 0.33, 0.33, 0.32 |
| Turntable, named | fell behind | | | 4,100, 3,600, 3,300 | 1.77, 1.98, 2.15 |

**The Go client as it comes was not measured under these conditions.** It had one run of 4 s on a busy machine, with the servers on all 32 cores, which can't be set beside the rows above.
Its p50 and p99 were 11 and 26 at 3,000 writes/s, and 16 and 43 at 20,000.

We feared that 900 connections without a pooler would be unfair to Postgres. With `--writers 200` it did about the same: a p99 of 2.9, 2.7 and 3.1 at 3,000, and at most 21,600, 22,400 and 21,100 writes/s.

## Where we lose

- **The wait.** At 3,000 writes/s our p99 is about nine times Postgres's, and four or five times plain Kafka's. At 20,000 it is about five and nine times. We sync a pack and then a swap, where Postgres has one log.
- **The time until a row can be read,** by about seven times at the median.
- **CPU at a light load.** We take 3.6 times Postgres's and 2.4 times Kafka's, since on a quick disk [we make many small packs](r5-one-wait-measured.md#the-misses). At 20,000 we still take 7% and 18% more.
- **The highest rate** is half of plain Kafka's, at twice the CPU a write.

We take a third more writes than Postgres. Kafka with fsync waits about four times as long at p99 as we do, and takes a fifth as many writes.

## What it found: named writes of the clients are slow

We had meant to run the Go client only with a producer and a sequence. It did not keep up with 3,000 writes/s: it made 2,409, 2,490 and 2,372.
Before each write whose name the caller chose, both clients [ask for the table's generation](r4-29-former-table-swallowed-a-new-write.md), and the node reads the table's head from the catalog each time.
We knew what that costs one writer, but not that it bounds the cluster. `turntable bench` has an HTTP client of its own, which does not ask, so it never showed this.

We tried letting the questions about one table share a read, and took that back in the next commit. In one pair of runs on a busy machine, the highest rate rose only from 5,000 to 6,900, where unnamed writes kept up with 20,000.
With 100 tables and three nodes, few questions meet. **This is open.** The next thing to try is one call for all tables, as `catalog.Tails` makes for lookups.

## What is not like for like

- **Kafka makes no table,** and parses no row. A sink's cost and delay are left out.
- **Postgres** gets CSV, which is about half the bytes, and has no index that finds a parcel. Only its primary takes writes, and is sure to show them. It is Debian's release, and newer ones may be quicker.
- **Turntable's main store has one copy,** where the others keep three of everything. Only packs and the catalog have three. It alone checks tokens, and uses TLS between its parts.
- **All copies share one disk and loopback.** Their syncs compete, which hurts Kafka with fsync most, since it syncs each partition by itself. Round trips cost almost nothing.
- **The windows are short.** Checkpoints, compaction, vacuum and writeback may fall outside one. The kernel's own threads are not counted.
- **The highest rate is that of 900 writers,** each as quick as it is answered, so cold tables get a larger share. No system used more than ten of its cores. Clients that gather writes would get more from all.
