# Lookups and fresh reads from memory

## The problem

Three nodes of four cores with S3 latency took 10,000 small writes a second, half on one table. Beside 1,000 reads a second of one fresh row,
the writers' median rose from 80 ms to 120, and 78% of the reads failed. The generator was 3 ms late at p99, so it was not the cause.
Of the nodes' 3.9 busy cores, 30% decoded writes and 10% decoded version records.

Each read did that for itself, for every write since its `after`. A read that had queued for a second had a second's writes to decode, so a short delay fed itself.
A lookup did the same for the whole tail, and then fetched a stripe of every file and a row group of 2 MB.

## The roofline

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

## Options that were not built

These are estimates.

| option | why not |
| --- | --- |
| Cache stored bytes, by object | A hit still decodes a page of each column, for over 1 ms. Every compaction makes the newest rows cold at once: 55 groups for a final file. |
| Fetch pages in place of groups | A sixth of the bytes, but seven GETs for one. At 200 misses a second that is $1,200 a month, to save about a core. |
| Share the cache among nodes by hashing | It would treble the room on three nodes, and bound what an owner sends in a large cluster. It adds a hop to a median that has no room for one. It is the next step. |
| One call at a time for a table | It was written first. A reader waits half a call on average, or 3.5 ms, where calls that overlap make that 1 ms for over twice as many. |

The earlier verdict that [caching stripes does not help](4-lookups.md) was for ten lookups a second on six nodes. At 700 a node, all 256 stripes of a file are there within seconds.
