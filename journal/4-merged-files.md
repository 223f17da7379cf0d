# Writing merged files

**The problem.** Every row passes through about four merges, on nodes that also serve writes and should stay under 200 MiB, and the last makes
a file of 128 MiB. The result must suit both a lookup of one row and DuckDB's scan of all.

## Splicing row groups

parquet-go fixes each column's encoding for the whole file, and copies a row group unopened only if that agrees. We don't know in advance which
columns repeat. So each row group is encoded as a small Parquet file of its own, with a dictionary wherever at most half of the values are distinct.
Its column chunks are then spliced into the output, and one footer is written for all. A full group from an older merged file is spliced
the same way, so a row is encoded only until its group is full. Adding a column makes older groups be encoded once more.

`BenchmarkMerge`, on one core of a busy shared machine, with the store in memory, three runs:

| merge | µs a row | bytes a row |
| --- | --- | --- |
| 10 writes, as a quiet table's checkpoint | 4.6 to 4.8 | 55 |
| 384 writes, as a busy table's | 3.2 | 37 |
| 12 of those files, all encoded again | 1.3 to 1.4 | 36 |
| 12 files of one full group and most of another | 0.6 to 0.7 | 36 |

That adds up to about 0.11 ms for a 20-row write. Copying gains less in the third tier than we had hoped, because its inputs are barely larger
than one group and the remainders are encoded again.

The output goes to the store in parts of 5 MiB as it is made. Ten files became one of 126 MiB in 2.4 to 2.7 s with cloud latency, and the live
heap grew by 37 to 39 MiB. Of that, 21 MiB is the index, which can only be written last. Before it returns, a merge checks that it wrote as many rows as its inputs
claim, and it refuses a schema that lacks one of their columns: the inputs are deleted on its word.

## The size of a row group

| size in memory | lookup p50, p99 in ms (no cache, one run) | fetched by a lookup | footer of a 126 MiB file |
| --- | --- | --- | --- |
| 2 MiB | 132, 223 | 2.5 MB | |
| 3 MiB | | | 108 KB |
| **6 MiB**, about 60,000 rows | 129, 247 | 3.2 MB | 54 KB |

We expected small groups to help lookups and a merge's memory. They help neither by much (the merge took 40 MiB with groups of 3 MiB), and
they mean more requests for a scan. With 6 MiB, DuckDB scanned 11.5 million rows in 16 files, through Iceberg, in 1.36, 1.17, 1.30, 2.07 and 1.58 times
what it took on the same rows written by itself as one file. The target is 2, and one run in five missed it. The machine was busy; the table was idle.

Pages are version 1, plain or dictionary, with zstd. Delta encodings would make times smaller, but not every Iceberg reader takes them.

## Checksums for ranges

S3 has no checksum for a range, Parquet has none for its footer or its Bloom filters, and a flipped bit in either would silently hide rows. So
the manifest has the footer's CRC-32C, the footer has each column chunk's, and each stripe of the index ends in its own.

## Limits

A table of hundreds of mostly empty columns gets small groups and large footers, since nulls count toward a group's size.
