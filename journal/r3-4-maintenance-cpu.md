# The CPU of checkpoints and compactions

**The problem.** Three nodes of four cores, on separate machines at 12×, spent 178 µs on a write. Of those, 34 went into making Parquet files, 24 into
garbage collection, and 17 into parsing. Less than a third of the 34 was compression. A write left 27 KB of garbage, and about 11 KB of that were maintenance's buffers, grown anew for each file.

## What changed

- **Pages are written straight from vectors** (`rows/chunk.go`). parquet-go's writer wants a `Value` for each cell, hashes it again for its dictionary, and writes a footer
  that we parsed back for every row group. Now one pass over a column's distinct values serves its dictionary, its bounds and the filter. The library still does Thrift, RLE and zstd.
  The stored dialect is the same, and the same rows gave files 28 to 95 bytes smaller. `FuzzAgainstArrowsReader`, the model-based test and the outside engines check it.
- **Parts and row groups are cut evenly.** A compaction copies a group that is at least half full. A small remainder made it encode that group again, and its large neighbour too.
- **Large workspaces and upload buffers are kept,** in pools of their own, so that small files cannot keep them alive.
- **A node with very many writes lets its heap grow to the ceiling** of 768 MiB before it collects.

`BenchmarkWrite`, in CPU time for a write, over three alternating runs on a busy machine:

| | before | after | garbage before | after |
| --- | --- | --- | --- | --- |
| a checkpoint of 10 writes | 41 to 50 µs | 17 to 18 | 17 KB | 3.0 |
| a checkpoint of 384 | 14.5 to 17.6 | 8.6 to 11.5 | 2.0 | 0.3 |
| encoding again in a compaction | 18.3 to 20.7 | 10.2 to 12.4 | 8.4 | 0.5 |
| parsing | 12.2 to 13.9 | 10.9 to 13.4 | 0.9 | 0.9 |

Whole clusters ran for 45 s each at 12× on one machine, whose speed varied too much to compare totals: the old build fell behind in both its runs, and the new one in two of three.
The third held 12× with a p99 of 153 to 246 ms after its first five seconds. So the profiles are given as multiples of the time spent parsing, which hardly changed:

| | before | after, with huge pages | after, without |
| --- | --- | --- | --- |
| making files | 2.04 | 1.10 | 1.07 |
| the collector's marking | 1.91 | 0.75 | 0.67 |
| uploading files | 0.24 | 0.07 | 0.06 |
| the largest node, in MiB | 594 and 669 | 796 and 804 | 783 |

At 17 µs for parsing that would be about 40 µs a write. It is an estimate, from single runs of overloaded nodes, and was not measured at 20×.

## What failed

- **Huge pages** for a busy node's heap. The kernel gave them to only a tenth of it, and neither the profiles nor `BenchmarkMayHold` showed a gain. The code is in the history.
- **Taking the larger heap whenever a node used over one core.** A bulk load then took 527 MiB in `TestReadersShareTheIDsOfDeletedRows`, which allows 512. Now the rate of writes decides.
- **One table at 60,000 writes/s for five minutes** was missed in its one run, with 12 nodes on that machine. It took about 50,000 a second with a p99 of many seconds, and caught up
  only in the last half minute. In the last 20 s the owner used 4.9 cores and 912 MiB: 1.6 cores for checkpoints' files, 0.35 for lookup indexes, and 0.3 for the history and the names.
  No maintenance failed. The machine as a whole used 25 of its 32 cores, so the run does not show whether the owner or the machine was the limit.
  The lookup index has since been changed to hash and insert its keys in bulk.

## What is left

Compression is now over a third of a checkpoint, and only other encodings would avoid it. SHA-256 takes 2.6 µs for a write's digest, which is stored, and 2.3 µs to sign uploads.
`Names.MayHold` took about 5 µs for that one table. It is one cache miss for each run, and safe to call from any goroutine, so it could be asked before a write reaches the state machine.
