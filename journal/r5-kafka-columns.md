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

## Smaller choices

- **A batch's digest still covers only its values.** Otherwise a retry across the upgrade would be taken for other records under the same numbers.
- **A read that names these columns does without the row cache.** Its pieces of row groups would otherwise be larger for every lookup.
- **Each line of a record gets the key and the headers,** since one line may be deleted alone. A key of 8 MiB over two million lines would be 16 TB, so a batch may repeat 64 MiB.
- **A record with over 65,536 headers fails its batch.** As a reject it would have to lose them, after they had been acknowledged.
- **Keys are not decoded,** even with a registry's frame. That is needed only for the tombstones of keyed tables.
- `rejects --resend` goes by HTTP, so the row that it makes has no key.
