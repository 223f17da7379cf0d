# An owner that keeps up with the hot table

## The problem

Half of the peak day goes to one table: 50,000 writes and 250,000 rows a second, and twice that in a burst. One node makes its checkpoints and compactions.
It needed only one core, and still its unfinished files grew without end. Lookups open those files one by one, so they failed next.

- **A large file's parts went up one after another,** at about 20 MB a second.
- **A row was written about three times.** A checkpoint's file had 4,096 writes, which is just under half a row group. So a compaction encoded it again, and a second one copied it.
- **A checkpoint encoded its history on one core, and sent it in one PUT** after its files. So one that was late made the next later still.

## What each change gains

`BenchmarkPeakDay` runs the real maintainer, peer cache and store client for 60 s, on the bundled store with S3's latency. The catalog and the writers are imitated, and it makes no lookup indexes.
Each figure is one run, and each row includes those above it. **The machine was overloaded,** with a load of 40 to 100 on 32 cores. So trust the counts and the CPU, and not the tails.

| at 50,000 writes/s | commit | most unfinished files | a row is written | CPU a row, µs |
| --- | --- | --- | --- | --- |
| before | `0533e351` | 253, 329, 411, and rising | 1.9 to 2.5 times so far | 3.6, 3.7, 3.7, with work left undone |
| parts side by side | `b1856736` | 113, 144 | 2.8 times | 4.3, 4.3 |
| whole row groups, and one copy | `8d77ede2` | 60 | 1.8 times | 3.0 |
| all that follows | | **54, 58, 58** | 1.9 times | **2.2, 2.2, 2.3** |

| at 100,000 writes/s | commit | the longest tail, in thousands of writes | most unfinished files | CPU a row, µs |
| --- | --- | --- | --- | --- |
| whole row groups, and one copy | `8d77ede2` | 262, 622, 1,044 | 58, 66, 83 | 2.5, 2.8, 3.0 |
| checkpoints in pieces | `45a9c2f3` | 178, 186, 558 | 60, 71, 77 | 2.6, 2.7, 3.0 |
| all that follows | | **139, 309, 665** | 60, 65, 66 | 2.1, 2.2, 2.4 |

Writes are refused at a tail of 786,000 on nodes of 8 GiB. The runs with 622, 558 and 665 were made while the machine's load was above 90.

**Pieces have objects of their own,** and go up beside the files. Sending the manifest's one object in parts would still have come after the files, and taken three round trips. A tail of the usual length keeps its three PUTs.

## The CPU that is left

These are from profiles of single runs, in µs a row. The target was 2, and **it is missed by a tenth.** The roofline is the one encoding, which takes 1.1 on this machine.

| | before these changes | now | change |
| --- | --- | --- | --- |
| decoding writes and encoding Parquet | 1.1 | 1.1 | none |
| the peer cache | 0.33 | 0.12 | A table whose cache misses overlap takes the place of a map. |
| the history | 0.25 | 0.17 | It keeps its writes by column, as the catalog does. |
| making and compacting runs | 0.35 | 0.20 | Names are dealt out by their hashes, and not compared. |
| hashes and checksums for the store | 0.2 | 0.2 | none: SHA-256 of each body, and MD5 of each part |

The rest is the collector, copying and the kernel. The next step would be not to hash a part twice.

## Sizes that vary wildly

Files of 2 MiB or more wait for a final compaction, but never more than 48 of them, so the old bound holds while compactions take no time.
They do take time, and no other large one starts meanwhile. Small files between large ones then piled up: 166 in a model whose compactions are only twice as quick as the table.
So while a large compaction runs and there are over 48 files, neighbours that save a file for at most 4 MiB are joined. The model's worst case is now 65.

## Where the owner runs

A hot table's checkpoints take up to half of a node's cores in bursts. Its owner now keeps away from its holder, then from the first two uploaders, and then from the other holders. We did not measure that by itself.
Sparing the oldest members would need no knowledge of the roles, but on six nodes every member has one. Fitness is left out on purpose: an owner that moved whenever an uploader was briefly unfit would lose its copies just then.

**The two busiest tables can still share a group.** A table's group is its id modulo their number, in swaps, lanes, replays and restores. To move one table, the view would have to list exceptions.

## Still open

A checkpoint's PUTs are not hedged, and a table has one checkpoint at a time. In a burst, one PUT that hangs for about 6 s fills the tail.
