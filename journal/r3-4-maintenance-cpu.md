# The CPU of checkpoints and compactions

**The problem.** Three nodes of four cores, on separate machines at 12×, spent 178 µs on a write. Of those, 34 went into making Parquet files, 24 into
garbage collection, and 17 into parsing. Less than a third of the 34 was compression. A write left 27 KB of garbage, and about 11 KB of that were maintenance's buffers, grown anew for each file.

## What changed

- **A small batch's Parquet writer is used again** for the next with the same columns and dictionaries, and keys are hashed in bulk.
- **Parts and row groups are cut evenly.** A compaction copies a group that is at least half full. A small remainder made it encode that group again, and its large neighbour too.
- **Large workspaces and upload buffers are kept,** in pools of their own, so that small files cannot keep them alive.
- **A node with very many writes lets its heap grow to the ceiling** of 768 MiB before it collects.

## A page writer of our own was built, and removed

parquet-go's writer wants a `Value` for each cell, hashes it again for its dictionary, and writes a footer that we parse back for every row group. Commit 38de840,
"Write Parquet pages straight from vectors", avoided all three, and was faster. It was removed because the project's rule is no home-made Parquet: the files outlive
the program and are read by other engines, and every encoder of our own is one more to get right. The library has no public way to give a column's writer typed values.

`BenchmarkWrite`, in µs of CPU for a write: the median and range of five alternating runs on a very busy machine. The last two columns both have the other changes.

| | before (d4456f0) | our page writer | the library's writer, as now |
| --- | --- | --- | --- |
| a checkpoint of 10 writes | 41 (40 to 50) | 18 (17 to 19) | 27 (22 to 41) |
| a checkpoint of 384 | 19 (14 to 23) | 12 (11 to 16) | 18 (13 to 22) |
| a checkpoint of 3,400 | not measured | 12 (10 to 17) | 18 (16 to 21) |
| encoding again in a compaction | 19 (19 to 27) | 14 (10 to 16) | 16 (14 to 18) |
| KB of garbage in the first, second and last of those | 17, 2.7, 8.6 | 3.0, 0.4, 1.8 | 4.2, 0.8, 2.6 |

So the rule costs about 6 µs a write in a checkpoint. In an earlier five runs, using a writer again took the smallest checkpoint from 43 µs to 28, and changed nothing for large ones.
Setting a value's level in the loop that makes it was no faster. The parser's changes took it from between 12.2 and 13.9 µs to between 10.9 and 13.4.

## Whole clusters, with the page writer

Whole clusters ran for 45 s each at 12× on one machine, whose speed varied too much to compare totals: the old build fell behind in both its runs, and the new one in two of three.
The third held 12× with a p99 of 153 to 246 ms after its first five seconds. So the profiles are given as multiples of the time spent parsing, which hardly changed:

| | before | after, with huge pages | after, without |
| --- | --- | --- | --- |
| making files | 2.04 | 1.10 | 1.07 |
| the collector's marking | 1.91 | 0.75 | 0.67 |
| uploading files | 0.24 | 0.07 | 0.06 |
| the largest node, in MiB | 594 and 669 | 796 and 804 | 783 |

From these we estimated about 40 µs a write. That no longer holds, since it counted on the page writer, and the clusters have not been run again without it.

## Short runs that later ones replaced

Over 35 s at 12× on three nodes of four cores, `e278847` had a p99 of 138, 215 and 265 ms, with 0.215 to 0.247 ms of CPU a write and a largest node of 477 to 578 MiB.
`59bcd2b` had 132, 134 and 166 ms, 0.181 to 0.213 ms, and 798 to 805 MiB. In the second round, one table at 60,000 writes/s for 20 s had 140, 187 and 424 ms.
[The benchmarks](r5-earlier-benchmarks.md#the-highest-load) have the longer runs.

## What failed

- **Huge pages** for a busy node's heap. The kernel gave them to only a tenth of it, and neither the profiles nor `BenchmarkMayHold` showed a gain. The code is in the history.
- **Taking the larger heap whenever a node used over one core.** A bulk load then took 527 MiB in `TestReadersShareTheIDsOfDeletedRows`, which allows 512. Now the rate of writes decides.
- **One table at 60,000 writes/s for five minutes** was missed in its one run, with 12 nodes on that machine. It took about 50,000 a second with a p99 of many seconds, and caught up
  only in the last half minute. In the last 20 s the owner used 4.9 cores and 912 MiB: 1.6 cores for checkpoints' files, 0.35 for lookup indexes, and 0.3 for the history and the names.
  No maintenance failed. The machine as a whole used 25 of its 32 cores, so the run does not show whether the owner or the machine was the limit.
  The lookup index has since been changed to hash and insert its keys in bulk.
- **A cache of summaries that grew with the cores,** to 1 GiB. Cores say nothing about memory, and one client can fill that cache. It is 256 MiB again.

## Memory, attacked

With the larger heap forced on, the nodes in `test/memory` took at most 818 MiB. With 256 MiB of ballast as well, standing for a full cache, `TestStalledFollowers` took 986 to 1,039 MiB,
and 961 to 1,031 without the larger heap. So the cause was older: the ceiling left room for garbage of 40% of a live heap of 600 MiB. That room now stops at 128 MiB, or 20% if that is more,
and the node took 892 to 907. Such a heap is collected up to twice as often; the CPU that this costs was not measured.

The ceiling still gives way to gaps between objects. A synthetic heap of 200 MiB whose survivors were scattered over five sizes in turn took 1,008 MiB, and 1,051 with the larger heap. No request is known to do that.

## What is left

Compression is about a third of a checkpoint, and only other encodings would avoid it. SHA-256 takes 2.6 µs for a write's digest, which is stored, and 2.3 µs to sign uploads.
`Names.MayHold` took about 5 µs for that one table. It is one cache miss for each run, and safe to call from any goroutine, so it could be asked before a write reaches the state machine.
