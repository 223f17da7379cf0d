# Two engines gave wrong answers over valid metadata

Both came out of `test/readers` in its first runs. Neither raised an error, and no test of our own metadata could have seen them.

## DuckDB missed acknowledged writes on a busy table

`test_while_writes_and_merges_run[DuckDB]` read 69 rows after 78 were acknowledged. DuckDB reads a table as of its query's
start. Under steady writes the head that the load finds landed a few milliseconds after that, so DuckDB steps back to the
snapshot before, which is as old as the previous load.

We had expected this, and guessed wrong about the field: the first version (f8ad9fd) backdated `last-updated-ms` by 50 s for
everyone. A proxy that moved one field at a time 500 ms into the future showed what DuckDB 1.5.5 does:

| moved | DuckDB reads |
| --- | --- |
| `last-updated-ms` | the newest snapshot |
| the snapshot's `timestamp-ms` | the newest snapshot |
| its entry in `snapshot-log` | the one before |
| the snapshot's `timestamp-ms`, with an empty log | the one before |
| both, with no older snapshot listed | an error |

It takes the log's entry with the greatest time, not the last, so backdating only the newest entry also gives the one before.
The same log serves time travel by timestamp, in every engine.

| option | cost |
| --- | --- |
| stamp the commit's time, and no more | the bug above |
| publish only versions older than the request | DuckDB's query starts before its request arrives, so it narrows the race and keeps it; and nodes could not share publications |
| backdate the log for everyone | "write, note the time, write, travel to that time" is wrong in all engines, and stays wrong while the table is idle |
| **backdate it in the answer to DuckDB only, to 10 s before the request** | goes by `User-Agent`; DuckDB's travel to the last 10 s shows the newest rows |

We took the last (fd6c02a). The stored metadata is true, and so is what other engines get. `last-updated-ms` is backdated
with it, because duckdb-iceberg's later versions go by that (its pull request 1395); those we could not run.

## Spark found no row for `tag = '3c02…'`

Iceberg's Java library compares UUIDs as signed numbers, and Parquet's bounds are in byte order (apache/iceberg#14216). We had
left UUID bounds out of the manifests for that reason. It was not enough: the library also filters row groups by the Parquet
footer. Now merged files have no bounds for `uuid` columns. Our own lookups use the files' index and lose nothing; a range
over time-ordered UUIDs can no longer skip files.
