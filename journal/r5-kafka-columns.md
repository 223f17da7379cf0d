# A record's key, headers, timestamp and partition

## The problem

The Kafka door threw all four away. Firms put ids in keys and traces in headers, and consumers will need them back.
They must follow their row through every rewrite and leave with it. Tables that only HTTP writes to may not pay, and engines must not notice.

## Where they go

| option | verdict |
| --- | --- |
| Real columns, added to a table at its first batch | Not built. Every read and engine would show them, the first batch would be an alteration, and rejects have fixed columns. |
| A third content beside rows and rejects | Not built. Each delete, expiry and erasure would have to remove two things in step, and a read would have to join them. |
| One binary column with the record's bytes | Not built. It is the cheapest to write, but nothing could be filtered or skipped by key or time, and every reader would need Kafka's encoding. |
| **Hidden columns with fixed field ids** | Chosen. Stored columns are matched by id already, and one that a file lacks is null. So compaction, erasure, salvage and restore have no code for them. |

A Parquet file needs its columns before its first row group, so a checkpoint must know whether any write has them before it has read any. A write's record therefore has its `Partition`, which consumers need too.
A compaction that meets the columns unannounced fails, and drops nothing. A table that is only written by HTTP has none of this in any pack, record, file or manifest.
One thing did change for all tables: a write's `DataSize` now counts what is in nested values, as its comment had always said, since headers would otherwise be missing from the reckoning of memory.

The ids are in the range that Iceberg reserves. PyIceberg, Polars, DuckDB, Spark and ClickHouse pass over them, also once the table has been altered, and rows that an engine's statement spares keep theirs.

## What they cost

Three alternating runs of b2ff5e6d and ee997f1c, on a machine of their own. The second differs by these columns alone, and neither has the later work on the CPU of a write.
`BenchmarkFormats` sent 8 million Avro records of ten fields to three nodes of four cores, on S3's latency. A keyed record has a key, of which a few are far commoner than the rest, and one header with a new value.

| | before | with the Kafka columns | by the medians |
| --- | --- | --- | --- |
| no key: nodes' µs a record | 3.89, 3.60, 3.55 | 4.46, 3.96, 4.19 | 16% more |
| keyed: nodes' µs a record | 5.37, 4.66, 4.73 | 6.57, 5.85, 5.79 | 24% more |
| no key: thousands of records a second | 861, 1,026, 920 | 887, 1,013, 966 | within the noise |
| keyed: thousands of records a second | 797, 947, 923 | 873, 1,043, 811 | within the noise |
| an HTTP write of 20 rows, parsed: µs | 14.9, 14.3, 14.3 | 15.7, 13.9, 14.0 | within the noise |
| its checkpoint: µs | 18.0, 16.9, 17.2 | 21.2, 17.2, 17.0 | within the noise |

The nodes used three to six of their twelve cores, so the rate is held by something else, which was not traced. The keyed runs came second on the same cluster.

`BenchmarkKafkaColumns` takes a write of 20 JSON records of eight columns through one core. These are the medians of the same three runs.

| | parsed, µs | checkpointed, µs | bytes in a pack | bytes in a data file |
| --- | --- | --- | --- | --- |
| without the columns | 14.2 | 13.0 | 489 | 262 |
| no keys or headers | 17.3 | 19.3 | 555 | 277 |
| keyed | 21.0 | 33.0 | 1,034 | 556 |

A file has all nine of their Parquet columns even if most are null. Leaving those out would need each write's record to say which it has, and was not tried.

## Smaller choices

- **A batch's digest still covers only its values.** Otherwise a retry across the upgrade would be taken for other records under the same numbers.
- **A read that names these columns does without the row cache.** Its pieces of row groups would otherwise be larger for every lookup.
- **Each line of a record gets the key and the headers,** since one line may be deleted alone. A key of 8 MiB over two million lines would be 16 TB, so a batch may repeat 64 MiB.
- **A record with over 65,536 headers fails its batch.** As a reject it would have to lose them, after they had been acknowledged.
- **Keys are not decoded,** even with a registry's frame. That is needed only for the tombstones of keyed tables.
- `rejects --resend` goes by HTTP, so the row that it makes has no key.
