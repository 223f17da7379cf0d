# The final figures

**The problem.** [Performance](../docs/performance.md) quoted over ten builds in 3,150 words, so nobody could tell what today's does. We measured one build, `bd8ee0b8`, for the few figures that decide an adoption. The rest moved [here](#figures-of-earlier-builds).

Every run is listed, in order, and times are in ms. The machine had 32 AMD EPYC cores and ran nothing else. Its host withheld at most 0.8% of the CPU. All runs but those on a local disk had `TMPDIR=/dev/shm`.

## Against the round's start and the first version

The three builds took turns, on the final build's store.

```sh
turntable bench --plain-rate 0 --cloud --store-profile s3 --warmup 5s --duration 55s --nodes 48 --traffic uneven
```

`4b71e2c3` ran under the final generator, with `--binary`. `6c1e029` has neither S3's latency nor uneven sizes, so it ran its own `bench --floor-rate 0 --cloud`, with the same times and nodes.
We changed its launcher to start the final store with `--store-profile s3`, and its generator to draw sizes as `--traffic uneven` does. Its nodes were unchanged.

| | `6c1e029` | `4b71e2c3` | `bd8ee0b8` |
| --- | --- | --- | --- |
| p50 | 157, 162, 147 | 72.2, 72.4, 71.4 | 71.7, 71.9, 70.7 |
| **p99 of all tables** | 632, 692, 590 | 100.6, 100.7, 98.5 | **97.3, 97.7, 96.3** |
| p99 of the hottest | 659, 755, 641 | 105.5, 100.2, 96.8 | 96.5, 96.2, 95.3 |
| p99 of the cold half | 192, 192, 187 | 103.0, 102.3, 102.6 | 102.0, 101.3, 100.4 |
| p99.9 | 731, 844, 720 | 326, 303, 322 | 267, 277, 292 |
| the longest wait | 1,066; 1,004; 982 | 393, 355, 389 | 325, 337, 347 |
| the nodes' CPU for a write | 6.79, 6.88, 6.83 | 1.46, 1.40, 1.37 | 1.69, 1.67, 1.59 |
| the catalog's | 1.30, 1.32, 1.32 | 0.61, 0.60, 0.58 | 0.54, 0.53, 0.51 |
| PUTs a second | about 3,000 | 253, 253, 254 | 253, 254, 253 |
| the largest node, MiB | 107, 108, 108 | 194, 201, 188 | 257, 256, 261 |
| dollars a month | | 3,969; 3,962; 3,993 | 4,003; 4,008; 4,004 |
| the check | **failed** three times | passed | passed |

**The first version's waits are of runs that could not be checked.** Each time, reading a table back ended with "unexpected EOF", after 180,000 to 255,000 rows. We did not trace that, and our changes to its setting may be the cause.

**At this traffic the round gained about 3 ms of p99,** which is hardly more than the old build's range of 2.2. It costs 19% more of the nodes' CPU, and a third more memory on the largest. The cold half is still just over 100 ms.

## Beside s2-lite

s2-lite 0.43.4 was built by `cargo install`, without link-time optimisation, and flushed every 10 ms. Turntable had one node, with one catalog member 5 ms away.
The three ran at the same time, each with four cores for its servers and four for its generator and its own bundled store with the `s3` profile. They changed cores after each run.

The traffic is lighter than the standard: 3,000 writes a second of five rows, over 100 tables by Zipf's law, of which ten had a follower. It came from [the earlier generator](r7-the-bill-follows-the-load.md#under-a-small-budget), which is not in the repository. The 60 s include the store's slow moment.

| | Turntable | with `--put-budget 15` | s2-lite |
| --- | --- | --- | --- |
| p50 | 64.8, 65.1, 64.9 | 122.8, 122.2, 122.9 | 120.3, 119.9, 120.7 |
| p99 | 88.2, 88.3, 87.1 | 205.5, 202.9, 205.7 | 272.6, 304.5, 220.2 |
| the longest wait | 249, 326, 323 | 303, 313, not kept | 683, 734, 387 |
| from when a write was due until a follower had it, p99 | 89, 89, 88 | 205, 204, 207 | 282, 295, 225 |
| PUTs a second | 257, 258, 257 | 14, 14, 14 | 14, 14, 14 |
| CPU a write, µs | 389, 426, 384 | 206, 217, not kept | 252, 278, 242 |

Each run's million rows were read back, with none lost, doubled or wrong. Two figures were cut off from a log.

By default Turntable's p99 is about a third of s2-lite's, for 18 times the PUTs and half as much CPU again. With equal PUTs, s2-lite's median is 2 ms better, and its p99 is worse. Our target of 200 for that budget is still **missed** by 3 to 6 ms.
The imitation draws each PUT's time by itself, which flatters our hedging. s2-lite only stores bytes, and deduplicated nothing.

## Other settings

The first three had the command above with 3 nodes. They ran at the same time, on 14, 12 and 6 cores. The last ran alone:

```sh
turntable bench --plain-rate 0 --nodes 3 --catalog-members 3 --pack-stores 3 --tables 100 --traffic uneven --warmup 3s --duration 15s
```

| | p50 | p99 | p99 of the hottest | p99.9 | PUTs a second | dollars a month |
| --- | --- | --- | --- | --- | --- | --- |
| `--pack-stores 3` | 26.8, 26.5, 26.5 | 37.9, 36.2, 35.8 | 38.1, 36.3, 35.7 | 59, 43, 43 | 9, and 455–461 for packs | 2,020; 2,029; 2,026 |
| `--node-flag=--put-budget=60` | 89.2, 88.5, 88.6 | 131.5, 129.0, 130.4 | 131.5, 129.3, 129.9 | 248, 254, 277 | 57 | 1,124; 1,124; 1,127 |
| `--rate 200` | 100.6, 100.2, 99.7 | 162.4, 167.8, 160.8 | 165.0, 169.1, 157.7 | 283, 252, 238 | 23–24 | 364, 359, 362 |
| a local disk | 9.0, 10.3, 9.8 | 17.1, 20.5, 21.3 | 16.8, 20.9, 22.1 | 24, 30, 30 | 5, and 2,419–2,663 for packs | |

Every check passed. The pack stores had 45 to 55 ms before, but on another host, so these runs don't show that the code got quicker. The budget's targets are for 48 nodes, which we did not run again.

## Faults

```sh
turntable bench --plain-rate 0 --cloud --store-profile s3 --nodes 48 --traffic uneven --warmup 6s --fault-length 3s --faults kill,pause,drain,restart,kill-all
```

| fault | at second | others' longest wait | their writes over 250 ms |
| --- | --- | --- | --- |
| `kill` | 6 | 155, 330, 333 | 0, 71, 149 |
| `pause` | 12 | 794, 693, 720 | 512, 480, 657 |
| `drain` | 18 | 147, 137, 282 | 0, 0, 50 |
| `restart` | 24–25 | 476, 359, 375 | 449, 313, 215 |
| `kill-all`, from the restart | 27–28 | 4,905; 5,171; 4,723 | 18,408; 19,244; 18,177 |

Every check passed. **Two kills of three miss the 250 ms,** where `514d242f` had 155 to 259 in six, with even sizes. We did not trace why. The store's slow moment comes 30 s after its start, so it probably fell into `restart`.
Counted from when they were due, the slowest writes of `kill-all` waited 6.7, 7.0 and 6.4 s, and the generator held 1,478 to 3,831 back for lack of connections. [Busier hosts](r7-everything-killed.md#48-nodes-with-the-lobby) had given 6 to 10 s from the restart.

## 30% of the peak day

```sh
turntable bench --peak-day --scale 0.3 --depot-tokens=false --node-cores 7 --cloud --store-profile s3 --plain-rate 0 --age 20m --warmup 20s --duration 1m
```

| | first run | second | third |
| --- | --- | --- | --- |
| writes, p50 / p99 / p99.9 | 83 / 140 / 345 | 79 / 123 / 390 | 80 / 156 / 401 |
| p99 of the hottest table; of the cold half | 142; 166 | 121; 177 | 160; 187 |
| lookups, p50 / p99 | 15.9 / 132 | 14.8 / 97 | 14.9 / 116 |
| acknowledgment to follower, p50 / p99 | 3.9 / 23 | 3.2 / 12 | 3.6 / 23 |
| followers' streams refused or broken off | 1 | 1 | 0 |
| the nodes' CPU for a write, µs | 327 | 308 | 313 |
| the largest node, MiB | 5,110 | 5,023 | 5,043 |
| dollars a month | 5,875 | 5,863 | 5,913 |

Every check passed, and the host withheld 0.1 to 0.2%. **The writes' p99 is worse than [the 111 and 115](r7-measured-on-a-quiet-machine.md#an-aged-cluster) of `68bea3ff` on a quiet host.** The two did not alternate, so the cause may be the machine or the code.

## Figures of earlier builds

These sections stood in Performance, and are as they were there. We had no time to run `make doors` or `make peers` again. "1×" is the standard traffic, in writes of 10 to 30 rows.

### A write's wait

Waits are in ms. A target is for the p99 of all tables and of the hottest. [The bill](../docs/reference/bench.md#the-bill) is for a month, and is worked out from AWS's list prices.

| load | p50 | p99, all tables | p99, hottest table | target | PUTs a second | bill |
| --- | --- | --- | --- | --- | --- | --- |
| 1×, with default settings | 74–78 | 113, 113, 103 | 113, 137, 101 | 100: **missed** | 247–252 | $3,900–3,960 |
| 1×, with a budget of 60 PUTs | 94–97 | 142, 137, 156 | 142, 136, 158 | 140: **missed** in two runs | 57 | $1,360–1,370, which **misses** $1,300 |
| 1×, with pack stores like S3 Express | 31–33 | 55, 47, 45 | 55, 47, 45 | 42: **missed** | 9, and 430 for packs | $1,950 |
| 1×, with four deletes a second | 74–77 | 121, 111, 131 | 151, 127, 150 | 130: **missed** in two runs | 258–260 | $3,940–3,980 |
| 1×, when slow PUTs come together | 78–80 | 121, 117, 124 | 122, 115, 128 | | | |
| 1×, on a local disk with no added latency | 8–10 | 21, 18, 21 | 21, 18, 23 | 12: **missed** | 2,400–2,700 | |
| 5 writes a second | 63–66 | 127, 95, 95 | 77, 79, 86 | 100: **missed** in one run | 22 | $303 |
| 10× | 97–100 | 221, 155, 179 | 233, 160, 190 | 130: **missed** | 307–308 | $8,440–8,570 |

The build was `8349cf92`. Each run was `turntable bench --plain-rate 0 --cloud --store-profile s3 --warmup 5s --duration 55s`, with the flags below. Except for 10× and the local disk, three of them shared the machine at a time.

| load | flags |
| --- | --- |
| default settings | `--nodes 48` |
| a budget | `--nodes 48 --node-flag=--put-budget=60` |
| pack stores | `--nodes 3 --pack-stores 3` |
| deletes | `--nodes 3 --retention 20s` |
| slow PUTs together | `--nodes 3 --store-profile s3-together` |
| a local disk | only `--plain-rate 0 --nodes 3 --catalog-members 3 --pack-stores 3 --tables 100 --warmup 3s --duration 10s` |
| 5 writes a second | `--nodes 3 --rate 5` |
| 10× | `--nodes 12 --scale 10 --warmup 6s` |

### Reads, Kafka and keyed tables

These ran on three nodes of four cores, with S3 latency. Each link has the commands and the build.

| | measured | target |
| --- | --- | --- |
| [2,000 lookups a second](r5-lookups-measured.md#plain-lookups) among up to 2 million rows, beside 5,000 writes a second | p50 14, 15, 14 ms; p99 94, 90, 92 | 10 at p50: **missed**; 150 at p99: met |
| the same among 10 million rows, which don't fit in nodes of 1 GiB | p50 121, 360, 494 ms; p99 10,002, 861, 1,391; 5% failed in the first run | both **missed** |
| [from a write's start to each of 20 Kafka consumer groups](r5-kafka-fetch.md#with-and-without-consumers-in-turn), at 1× | p99 109, 126, 110 ms | 150: met |
| the writers beside those groups | p99 99, 110, 100 ms, against 100 without | a tenth more: just **missed** in one run |
| [Avro records](r5-kafka-columns.md#what-they-cost) of ten fields from Kafka producers, six runs | 810,000 to 1,040,000 a second | |
| [2,000 lookups a second in a keyed table](r5-lookups-measured.md#ten-million-keys) of 10 million keys, beside 50,000 changes a second, on nodes of 4 GiB | p50 18 ms; p99 581, 133, 124 | 10 at p50: **missed**; 150 at p99: **missed** in one run |
| the slowest Iceberg load of that table | 1.69, 1.73, 1.75 s | 1.5: **missed** |
| a scan of it | 6.9, 9.9, 8.6 s, against 5.7, 7.4, 6.8 without a key | twice as long: met, but **missed** just after a bulk load |
| [writers at 1× while four hot tables are published every 4 s](r5-lookups-measured.md#appends-beside-publishing) | p99 91, 93, 93 ms, against 91, 94, 93 without | 5% more: met |

### Each interface

`make doors` sends the same rows through each interface from one client, to three local nodes with no added latency. These are the median and the range of three runs, in ms, on noisy hosts. The writes of one row, the dicts and `writer.add` are from `4f37d370`, and the rest from `11dea38f`.
[The journal](r5-doors-timed.md) has more interfaces and more kinds of rows.

| | one row | 32 MB of narrow rows | 32 MB of nested rows |
| --- | --- | --- | --- |
| in: HTTP, NDJSON | 9 (6–15) | 1,396 (729–1,622) | 1,380 (781–1,992) |
| in: Kafka | 36 (29–44) | 824 (504–987) | 1,186 (648–1,434) |
| in: Go's `Append` | 11 (8–18) | 2,869 (1,661–3,791) | 3,890 (1,895–4,135) |
| in: Python, dicts | 11 (9–17) | 2,688 (2,663–3,136) | 2,709 (2,574–3,732) |
| in: Python's `writer.add` | 16 (11–20) | 5,328 (5,021–5,603) | 3,721 (3,701–3,952) |
| in: Python, a frame | 17 (12–21) | 1,092 (517–1,569) | 1,840 (983–1,871) |
| in: Python's writer | 13 (10–17) | 18,742 (12,082–31,960) | 6,328 (3,908–10,509) |
| in: `load`, CSV | 192 (170–204) | 1,167 (1,043–2,060) | 1,904 (1,559–3,211) |
| in: `load`, Parquet | 180 (174–185) | 723 (569–1,212) | 935 (915–1,634) |
| in: DuckDB | 129 (128–182) | 1,175 (736–1,704) | 2,163 (2,102–3,698) |
| out: HTTP, NDJSON | 4 (3–7) | 327 (242–647) | 301 (253–728) |
| out: Kafka | 9 (9–21) | 218 (209–520) | 337 (229–612) |
| out: Python's `follow` | 8 (7–17) | 1,598 (1,580–3,332) | 3,667 (2,442–6,077) |
| out: DuckDB | 23 (16–51) | 139 (125–246) | 256 (200–433) |

### Sorted files

[This script](../test/readers/measure_sorted.py) queries 8 million scans from 300 depots and 10 days, on imitated S3 latency, while writes go on. These are medians of three runs on a busy machine of 32 cores.

| query | engine | without `sort_by` | with it | sorted by hand, one file a day |
| --- | --- | --- | --- | --- |
| one depot, all days | DuckDB | 7.6 s, 88 MB | 1.2 s, 20 MB | 0.8 s, 21 MB |
| | ClickHouse | 1.0 s, 344 MB | 0.8 s, 70 MB | 0.5 s, 21 MB |
| | Spark | 13.4 s, 586 MB | 7.7 s, 232 MB | 2.1 s, 91 MB |
| all depots, one day | DuckDB | 2.1 s, 18 MB | 0.6 s, 6 MB | 0.4 s, 8 MB |
| | ClickHouse | 0.9 s, 94 MB | 0.7 s, 7 MB | 0.5 s, 8 MB |
| | Spark | 3.7 s, 18 MB | 1.6 s, 6 MB | 1.5 s, 52 MB |

A search by another column may read more than before: for one parcel, DuckDB read 45 MB in place of 26.
The target of 1.5 times the hand-sorted table's time and bytes is **missed** for 7 of [15 queries](r5-sorted-files.md#figures).

### What a write costs

| | measured | target |
| --- | --- | --- |
| the nodes' CPU for a write, at 1× through 48 mostly idle nodes | 1.26–1.49 ms | |
| the same [at 12,000 writes a second through two nodes](r5-cpu-of-a-write.md#cpu), with TLS | 0.23 ms, and [about 8% less](r5-the-usual-write.md) since | 0.12: **missed** |
| the same with many writes in one request | 0.16 ms, and about 4% less since | 0.07: **missed** |
| a node's memory for [an idle TLS connection](r5-cpu-of-a-write.md#memory) | 8 KiB live, and 18 KiB resident | |

At 1×, the bill has about $500 besides its PUTs. Traffic between zones is about $220 of that, and GETs $100. A row takes about 36 bytes, so each month's rows add $130 to every later month.
An idle cluster's requests cost $19 a month, and $1 more for each node.
