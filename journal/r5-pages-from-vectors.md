# Parquet's pages, straight from vectors

**The problem.** A bulk load took 2.5 µs of CPU for each row as Arrow, where DuckDB takes 0.6. We had blamed the two encodings of each row.
A profile with the kernel in it (`perf`, during `make bulk`) blamed other things.

| part of a load as Arrow | share | ns a row | roofline, ns |
| --- | --- | --- | --- |
| zstd, of which two thirds is its search for repeats | 21% | 510 | 40, to Huffman-code 35 bytes |
| Parquet's writer: boxed values, two copies, a second hash table | 17% | 420 | 20, for one copy |
| the collector, page faults, and giving pages back | 23% | 560 | 0 |
| MD5 and SHA-256, for the digest and the store | 9% | 230 | the same, unless the protocols change |
| Arrow into vectors | 9% | 220 | 20 |
| the compact batch, encoded and decoded | 10% | 250 | 100 |
| the index's keys | 5% | 120 | 50 |

The rooflines are estimates. The shares overlap a little, since page faults happen within other parts.

## What was done, and what each gained alone

`BenchmarkWrite`, in µs of CPU for 20 rows. Each figure is one run on a crowded machine, and each "before" ran within minutes of its "after".

| | a checkpoint of 10 writes | of 384 | of 3,400 | a first compaction | bytes stored |
| --- | --- | --- | --- | --- | --- |
| before | 33.9 | 14.7 | 15.5 | 15.7 | 718 |
| our own pages (`rows/chunks.go`) | 23.5 | 12.9 | 13.7 | 14.9 | 719 |
| before, again | 38.9 | 17.9 | 16.9 | 17.3 | 719 |
| and frames without a search (`rows/regular.go`) | 21.1 | 10.3 | 10.0 | 10.5 | 631 |

**Our own pages** use the library's encodings and Thrift, but not its writer. The hash table that finds the index's keys now gives the dictionary too.
A test holds every page and all metadata to the library's. The wrong guess was that this alone would halve the cost.

**Frames without a search.** In a page of times or ids, each value shares the same few bytes with the one before. zstd can say that in no bits for each value,
if all of a block's sequences are equal. So we check for that in one pass, and Huffman-code the other bytes. It is also 12% smaller here,
because the search finds chance matches that cost more than they save. A counter is better off with the search, so a sample of each chunk is tried both ways.
Free text and most doubles are not regular, and gain nothing. The frames are plain zstd, so there is no new format. A test has PyIceberg, DuckDB, Spark and ClickHouse read them.

**Arrow is read in place,** where the library copied each message. **A bulk load gets room for its garbage at once,** and not after seven seconds of strain.
These two were not timed apart. The second only helps short loads, and it took the peak of such a load from 266 to 417 MiB, which a long one could have had before.

## Together

Three alternating runs, with four clusters side by side on 32 cores. Each was `bench --nodes 2 --node-cores 2 --store-latency 25ms --catalog-latency 5ms --traffic uneven --connections 4000`,
for 22 s after 14 of warm-up, so with little compaction. The fourth was `make bulk`. Every run with a figure had its answers checked. A dash is a run that was ended after 68 s, before its report.

| | 5fe5cd58 | 5eb4c970 | aim |
| --- | --- | --- | --- |
| seconds that the cores waited for their host | 371; 125; 39 | 303; 0; 12 | |
| µs a write, 12,000 a second by HTTP with TLS | 268; 243; 248 | 243; 205; 216 | 120 |
| p99 there, ms | 9,085; 452; 209 | 943; 107; 206 | |
| µs a write, 20,000 through gateways with TLS | 187; 147; 150 | 143; 117; 126 | 70 |
| p99 there, ms | 9,732; 221; 273 | 309; 143; 232 | |
| µs a write, 10,000 by Kafka without TLS | –; –; 305 | –; 236; 274 | 120 |
| million rows a core-second as NDJSON | –; 0.26; 0.29 | 0.38; 0.50; 0.47 | 0.8 |
| the same as Arrow | –; 0.39; 0.37 | 0.61; 0.78; 0.70 | 1.5 |
| that node's peak, MiB | –; 331; 335 | 367; 384; 448 | |

**Every aim is still missed.** The host was short of CPU, and more so in each run of the old build, so the table flatters the gain for small writes.
Encoding had only 6% of such a short run by HTTP, so this work can explain about 3% there, and not 13%. The gain for bulk loads was also seen on another machine: from 0.36 to 0.61, and from 0.41 to 0.78.

## Where a small write's time goes

One profile of the old build at 9,000 writes/s by HTTP, on a crowded machine, at 250 µs a write. The rooflines are those of [the earlier entry](r5-the-usual-write.md).

| stage | µs | roofline |
| --- | --- | --- |
| the client's socket and TLS | 40 | 22 |
| HTTP, guards, the digest and the hand-off | 48 | 3 |
| parsing; encoding the batch | 9; 9 | 2 |
| the machine's goroutine, with the dedup index and the peer cache | 38 | 3 |
| the catalog and the version log | 24 | 8 |
| the mesh; packs | 14; 11 | 3 |
| checkpoints, of which encoding is 15 | 26 | 13.5, and now 10 |
| the scheduler; the collector's goroutines | 13; 8 | |

Across those stages, allocation takes 23 µs, Protobuf 17, and waking threads 7. Only the checkpoints' stage was changed here.

## Not built

- **Delta encoding for numbers** would be smaller and quicker still. It needs a new format, and we did not check that every engine reads it outside the lineage columns.
- **Large bodies straight into Parquet** would save only the compact batch's 10%, and would put zstd and the index before the acknowledgment.
- **CRC-32 in place of MD5** for the parts of an upload would save 8% now. Object Lock needs one of them, and we could not try other stores.
