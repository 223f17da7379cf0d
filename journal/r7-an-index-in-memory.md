# An index in memory, from a value to its rows

## The problem

A lookup must rule out the whole table, even if its row is new and cached. After an hour of the peak day the hot table has 900 million rows, and that took 9.4 GETs a lookup.
At 5,000 lookups a second, that is eight times what Amazon allows a table. No cache setting changed it. [On twelve machines](r7-where-the-time-goes.md) lookups were the first thing to give way, and took the writers with them.

**The roofline** is no GET for a recent row and one for an old one, so 0.1 a lookup. To tell a billion rows apart to 4,096, with 1.5% of false places, takes 18 + 6 + 1.4 bits, or 3.2 bytes a row.

## The options

| | GETs a lookup | bytes a row | verdict |
| --- | --- | --- | --- |
| The store's lookup indexes | 9.4 | none | They stay, for rare lookups and for rows beyond the memory. |
| The same, held in memory (a prototype) | 0.37 to 0.40 | | They name only a file, whose own filter is another GET. |
| Runs with entries of 32 bits in buckets of 16 (a prototype) | 0.10 | 4.25 | The hour takes 3.8 GB, which a node of 8 GiB can't spare. |
| **Runs in Elias-Fano's coding, with entries of 24 bits** | 0.114 | **3.33** | The hour takes 3.0 GB. |

The last line is 0.1 and the false places that `BenchmarkFind -blocks 239` counted among a real billion rows: 0.014 a lookup. A probe of all 239 runs took 44 µs on a busy machine, against the prototype's 160. It asks 32 runs step by step, so that their cache misses overlap.

`BenchmarkIndex` makes runs from real files: **103 ns of CPU and 8.3 fetched bytes a row,** in one GET for 57,000 rows. The prototype took about 200 ns. Most of what is left is zstd and the copying of values.
An old row then costs one GET of 1.6 MB and 3.7 ms of CPU, over half of it in zstd for one page of each column. Files say nothing of where their pages are, so to fetch less would need a new format.
Passing over a page's unwanted values then took that to 3.1 ms, in one run on a busy machine.

**Keyed tables.** `BenchmarkKeys` ran three times with 10 million keys, nodes of 1 GiB, 20,000 changes and 400 lookups a second, on eight cores of a quiet machine.
Lookups took 19.1, 19.0 and 28.9 ms at p50, and 134, 160 and 309 at p99, with 0.2 to 0.4 GETs each. None failed. The prototype's study had 56 / 177 ms for 4b71e2c3, on another machine.

## Decisions

- **Runs are made only from data files.** The newest rows are found by the row cache's own fingerprints, which name the very write. A second source would have saved 4 GETs a second.
- **The index and the row cache are keyed by a table's numbering of rows, and not by its columns.** The prototype lost the whole index at each added column, which at peak is an outage of half a minute. A write's file and a key both go by field ids, so neither needs to go. Only a restore begins a new numbering.
- **A run leaves out removed rows.** Otherwise each dead row of a busy key would lead to a row group, which the filters of a live copy used to rule out.
- **Erasure is noticed by a digest of the files with holes,** and of the ids between files. A count of the holes could stay the same while one row goes and a file's end is cut off.
- **Lookups pay as they go,** 262,144 rows each, which is about the requests that one makes without the index. So no rule is needed about which columns matter.
- **The warming of row groups and the filters of pages are gone.** A group that is wanted three times is kept as it is stored, at about 30 bytes a row and with no pointers. With two, chance alone would keep half a gigabyte of the hour's 14,000 groups.
- **Fills of the tail go side by side.** On the twelve machines, 139 lookups of a node waited for its one fill, and then for the next. A lookup now claims the rows that no one is fetching, and waits only for fills that have rows of its version.

## What failed

- **The making of runs first yielded like any read.** On an overloaded machine it then queued behind all the lookups that were slow for want of it. Six runs, or 3 s of CPU, took 25 s, and lookups were refused throughout. It now takes up to half of the cores, as compactions do.
- We expected the row cache to be what made the collector slow. It had no pointer for a row or a write already. Its stretches did grow by copying, so a busy table's now begin at the size of the last.

## Not done

Beyond the memory, each 500 million rows cost every lookup one more GET, so at the peak day's rate a node of 8 GiB lasts little over the hour. A longer history needs more memory, retention, or runs that are stored and sharded by hash.
Keeping fewer bits of the older hashes would be worse: a byte less brings a false place, of 1.6 MB, for each 270 million rows.
