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

## Not built

- **Delta encoding for numbers** would be smaller and quicker still. It needs a new format, and we did not check that every engine reads it outside the lineage columns.
- **Large bodies straight into Parquet** would save only the compact batch's 10%, and would put zstd and the index before the acknowledgment.
- **CRC-32 in place of MD5** for the parts of an upload would save 8% now. Object Lock needs one of them, and we could not try other stores.
