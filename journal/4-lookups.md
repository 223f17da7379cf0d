# Finding one parcel in 11 million rows

**The problem.** The target is p99 ≤ 500 ms through any node, from a store that takes 25 ms at the median and 125 ms at p99. Parcel ids
are random, so least and greatest values rule out nothing. With 48 nodes and a new manifest every second or two, no cache
can be counted on. So what matters is how many times a lookup waits for the store, and for how many requests each time.

## Merged files

Parquet has a Bloom filter for each column of each row group. A lookup needs only 32 bytes of each, but the table has some 190 groups:
that is 190 requests, or 22 MB if the parcel's filters are fetched whole. And the footer must come first, to say where they are.

We keep the same split-block filters, one for each group over all its key columns, but store them cut into 256 **stripes**
by the key's top bits. One stripe answers for every group of the file. The manifest says where the stripes are, so the stripe and the footer
are fetched side by side.

`BenchmarkLookup`: 11 million rows in 26 files and a tail of 384 writes, the bundled store with cloud latency, 300 lookups a run, two
runs each, on a very busy shared machine. It leaves out the catalog and the manifest.

| | p50 ms | p99 ms | requests |
| --- | --- | --- | --- |
| **stripes**, no cache | 128, 126 | 239, 227 | 45 |
| stripes, with a cache | 110, 107 | 252, 220 | 24 |
| stripes, no cache, no hedged GETs | 145, 147 | 372, 299 | 41 |
| a request for each group, no cache | 226, 226 | 412, 425 | 250 |
| a request for each group, with a cache | 192, 184 | 432, 468 | 234 |

The loser is commit `c5c0f5a`. It sends the requests that Parquet's layout would need, but against our bytes. It would have just met the
target at this size, before the catalog's and the manifest's share, and its requests grow with the rows rather than with the files.
What we give up: other engines cannot use our index.

Not built: sorting files by parcel, because reads by version need version order; and asking users to declare a key column. Indexing all
strings, UUIDs and integers costs 6 of the benchmark's 36 bytes a row, and two thirds of that goes on columns that it never looks up.

## The tail

A hot table has up to 400 writes that are in no merged file yet, nearly each in a pack of its own. So each write's version record carries a
Bloom filter of up to 80 of its values at 12 bits each: 99 bytes for a 20-row write of the benchmark. It is the largest part of
the record, and in exchange a lookup should fetch about one in 300 of the others. When a write has too many values, the filter covers fewer columns,
strings first, rather than all of them badly.

## On a cluster

Six nodes and three catalog members with cloud latency, on the same busy machine. One table of 11 to 12 million rows takes 300 writes/s, with
upkeep on, and 10 probes of each kind a second go to random nodes for 90 s. The three runs are of successive builds.

| ms | p50 | p99 | target for p99 |
| --- | --- | --- | --- |
| one parcel | 137, 134, 138 | 255, 246, 256 | 500 |
| reading back a write on another node | 64, 60, 58 | 139, 131, 130 | 200 |
| the floor (a PUT and a swap) | 43, 41, 39 | 146, 142, 138 | |

The run that filled the table, at 2,000 writes/s while the machine's load average was near 90 on 32 cores, missed both: 968 and 1,509 ms at
p99, with the floor's at 909. These runs are not the full Harrowgate load: they have its hottest table alone.

## Wrong guesses

- **That caching stripes would help.** The next lookup wants another of the 256, and one miss among the files costs the whole wait. The cache
  filled with them, and was two thirds of a node's live heap. Without them, and at 16 MiB instead of 32, the nodes' mean peak
  fell from 157 to 103 MiB and lookups took as long as before.
- **That a row group is a fair unit to decode.** It is, until clients are slow: 16 throttled full scans took one node to 420 MiB. Decoding
  a page's rows at a time made that 226 MiB, and one scan's 173 MiB became 102. One full scan of 12 million rows as NDJSON took 7.0 s before and
  8.8 s after, one run each, so it may have cost something.

## What breaks next

A lookup reads a stripe (88 KB) of every 128 MiB file, and parses its footer (54 KB). A day of the hottest table is 140 such files, which should
still do; a month will not. The cure would be one more level: an index over many final files, written beside the shelf.
