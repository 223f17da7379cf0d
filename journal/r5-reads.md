# Lookups and fresh reads from memory

## The problem

Three nodes of four cores with S3 latency took 10,000 small writes a second, half on one table. Beside 1,000 reads a second of one fresh row,
the writers' median rose from 80 ms to 120, and 78% of the reads failed. The generator was 3 ms late at p99, so it was not the cause.
The nodes' twelve cores were nearly all busy. Of that, 30% decoded writes and 10% decoded version records.

Each read did that for itself, for every write since its `after`. A read that had queued for a second had a second's writes to decode, so a short delay fed itself.
A lookup did the same for the whole tail, and then fetched a stripe of every file and a row group of 2 MB.

## The roofline

The figures for CPU and size are estimates.

| | least | why |
| --- | --- | --- |
| wait | 5 ms for the catalog, and 1 or 2 for the owner if there are new rows | A read must see every acknowledged write, so a call must begin after it has come. |
| CPU for each read | some 70 µs for HTTP, and 20 to decode the rows around one | |
| CPU for each write, on each node that serves reads | one record decoded, one copy, one column hashed | It need not grow with the readers. |
| GETs | none if the rows fit in memory, or one | 10 million rows are 450 MB as compact batches. |

## The design

1. **Shared calls** (`catalog/tails.go`). Readers of a table join the next call. It asks for the records above those that the node has. The wait for evidence is apart from the call.
2. **A row cache by row id** (`read/rowcache`). It holds compact batches, in stretches of up to 65,536 rows. For each column that is looked up, a stretch gets a Bloom filter and two bytes a row.
   A read walks files, groups and tail as before, and takes from the cache each of those that it has whole. So the manifest still decides which rows exist, and a group with erased rows is never taken.
3. **Misses decode one page** (`rows/pages.go`). The first fetch of a group leaves a filter for each page, which also stops most later fetches by chance. Stripes and parsed footers are cached.
4. **Reads give way.** While requests queue to be read, a read begins only when a core is idle. The others wait for the 32 places.

## Measurements

A quiet machine ran `bench --nodes 3 --node-cores 4 --cloud --store-profile s3 --followers 0`. **Each row is one run** of 17 to 20 s after its warm-up, outside the store's slow moments.
Every answer was right. Waits are p50 and p99, in ms. The writers are the hot table's.

First `--peak-day --scale 0.1 --tables 400`: 10,000 writes a second, nodes of 8 GiB, and 600,000 rows in the hot table by the end. These runs had no TLS, and their disks were in memory.

| reads a second | writers | readers | reads that failed | the nodes' cores |
| --- | --- | --- | --- | --- |
| none | 75, 112 | | | 3.1 |
| 2,000 lookups | 73, 106 | 9.7, 86 | none | 4.0 |
| 1,000 of all rows from an acknowledged write on | 76, 131 | 13, 95 | none | 5.1 |
| 20,000 lookups | 78, 119 | | 63% | 6.3 |
| the same with caches of 24 MB | 82, 136 | | 83% | 7.7 |

With TLS and real disks the writers' p99 said nothing, since it was 644 ms without any reads. Only those runs had `fresh`, or the old code.

| | writers | readers | reads that failed | the nodes' cores |
| --- | --- | --- | --- | --- |
| none | 80, 644 | | | 3.3 |
| 1,000 fresh rows, before | 120, 991 | | 78% | 11.4 |
| 1,000 fresh rows | 80, 219 | 11.5, 231 | none | 4.2 |
| 2,000 lookups | 80, 535 | 11.3, 92 | none | 4.4 |
| 20,000 lookups, before reads gave way | 89, 750 | | 66% | 5.9 |

Then 2,000 lookups a second among 9.5 to 11.5 million rows, with `--single-table --rate 5000`. That is 100,000 rows a second, so the last minute's parcels are 6 million.

| a node's memory | writers | lookups | GETs a lookup | the nodes' cores |
| --- | --- | --- | --- | --- |
| 4 GiB, which holds all rows | 74, 145 | 9.9, 79 | 0.01 | 3.2 |
| 1 GiB, which holds under 4 million | 80, 130 | **63, 404** | 0.85 | 8.1 |

So a node of 1 GiB misses the target there. Some of that wait is probably for the 32 places, which a miss holds through its GET.

`BenchmarkLookupCPU` leaves out HTTP and the catalog. It has 2 million rows, all wanted alike, and a tail of 4,000 writes without an owner. On a busy machine:

| caches | a lookup | GETs |
| --- | --- | --- |
| none | 51 ms | 4,030 |
| 48 MiB | 3.1 ms | 17 |
| 48 MiB, once the tail counted as used by every lookup | 1.8 ms | 5.7 |
| 256 MiB | 0.1 ms | 0 |

That is the caches' gain alone. Shared calls alone cut the decoding of records from 1.15 cores to 0.11, in the profiles of the fresh reads.
They cost the catalog about 0.8 of a core. Page filters and giving way were not measured alone.

## What breaks next

- **A hit grows with the cached rows,** by one filter a stretch: 41 µs among 600,000 rows, and 173 among 10 million, when stretches were half as long. 100 million rows were not tried.
  Their filters would not fit, and stripes of lookup indexes are not cached, so each lookup would wait for the store.
- **Every node that serves a table's lookups takes in all its rows.** An owner sends 64 MiB a second, which at the peak day's rate would be about five nodes' worth. Only three were tried.
- **The lookups' p99** is about one PUT. That fits the wait for the stamp of each checkpoint, which is an anchor.
- A miss spends 42% of its decoding in zstd, and under 40% on values that it does not want.

## Options that were not built

These are estimates.

| option | why not |
| --- | --- |
| Cache stored bytes, by object | A hit still decodes a page of each column, for over 1 ms. Every compaction makes the newest rows cold at once: 55 groups for a final file. |
| Fetch pages in place of groups | A sixth of the bytes, but seven GETs for one. At 200 misses a second that is $1,200 a month, to save about a core. |
| Share the cache among nodes by hashing | It would treble the room on three nodes, and bound what an owner sends in a large cluster. It adds a hop to a median that has no room for one. It is the next step. |
| One call at a time for a table | It was written first. A reader waits half a call on average, or 3.5 ms, where calls that overlap make that 1 ms for over twice as many. |

The earlier verdict that [caching stripes does not help](4-lookups.md) was for ten lookups a second on six nodes. At 700 a node, all 256 stripes of a file are there within seconds.
