# Keyed tables without a change to the write path

## The problem

There was no latest state of a parcel, and Debezium's deletes were lost among the rejects. An upsert had to stay an append, and yet be right in every engine on its acknowledgment.

## Options

Only the last was built, so the others' figures are estimates.

| option | verdict |
| --- | --- |
| Equality deletes | PyIceberg refuses them. |
| The holder keeps an index of keys, and lands each write with its losers | Rows would pass through the turn, and no replay could make such a version again. |
| Every reading node keeps an index of all keys | Some 400 MB a node at 10 million keys, and seconds before the first answer after a restart. |
| **Hash the new keys, and stream the old ones past them** | Memory goes by the unsettled rows, and a node needs no state. The owner lands the losers as a delete, which takes a placeholder, so no append waits. |

So erasure, live copies, position deletes, replay and restore work on superseded rows as they do on deleted ones.

## The hard parts

- **No older row comes back.** The first plan had each delete settle the table too. Its count would have been wrong, and writers would have waited in its hold while all keys were read.
  Now a deleted row goes on beating the rows that landed before its deletion, until those are settled. Erasure waits for that.
- **A removal is a row,** with made-up values in its required columns, because engines refuse a file with a null there. Reads of changes turn them back into nulls.
- **Graves travel behind a settlement's ids,** in the same range of a pack. So they are durable, salvaged and restored with those, and need no new kind of object.
- **A truncation comes by one of 16 partitions,** and the others overtake it or fall behind. Each event therefore keeps its commit's time and its LSN. The LSN alone would have kept out all rows of a replaced server.
- **An ignored tombstone is stored too,** as a row that no read shows, since a stream's place counts rows.

## What the tests found

- The model: Arrow's fast path made rows without passing `EndRow`, so a `false` removed its key. And `is.null` missed a removal's made-up values.
- The independent check: to keep its hold short, a delete took all new rows that matched, dead or not. That changed no plain read, but its count was wrong, and `after=` then hid the live rows of those keys.
  It now holds a contest for what it has found, and `after=` hides only what the deleted row had beaten. The case is `a-delete-hides-live`.
- Debezium under kills: the table equalled its source, but a change held the placeholder for an unavailable value. An update that a truncation has overtaken finds no row to take it from, and is now ignored.
  That cause was inferred. `TestATruncationGoesByTheSourcesOrderAcrossPartitions` has the case, and the unchanged test then passed.

## The roofline

A write costs nothing more. A lookup needs its key's unsettled rows and one settled row. Anything else must decode and hash every key once, which the profile puts at about 60 ns a key, or 0.6 s of one core for 10 million.
`BenchmarkContest` takes 160 to 175 ns for each of its 4.4 million rows. The rest is mostly cache misses for the keys that match.

## At 10 million keys

`BenchmarkKeys -phase 8s` ran a0299384 on a machine of its own, alternately with a plain table and a keyed one. It has three nodes of four cores and 4 GiB, at S3's latency.
They take 50,000 changed rows a second in writes of 100, of which a third go to a hundredth of the keys. Lookups are as uneven, except that the plain table's spare the busiest keys, which have thousands of rows there.
Each keyed lookup gave one row that was no older than the last acknowledged, and each scan the right number of rows. The host held back CPU in the first run of each.

| | target | plain | keyed |
| --- | --- | --- | --- |
| writes alone, p50 in ms | | 73, 69, 68 | 69, 68, 69 |
| their p99 | within 5% | 344, 257, 205 | 89, 321, 92 |
| their p99 beside lookups | | 106, 91, 91 | 107, 100, 99 |
| the nodes' cores for writes alone | | 0.7, 0.5, 0.5 | 0.9, 0.8, 0.9 |
| 2,000 lookups a second, p50 | 10 | 21, 14, 15 | **24, 15, 17** |
| their p99 | 150 | 113, 106, 101 | 146, 121, 123 |
| p99 in the 8 s before, at half that rate and with cold caches | | 824, 265, 318 | 558, 400, 399 |
| the slowest of three Iceberg loads under changes, s | 1.5 | 0.61, 0.49, 0.45 | **1.92,** 1.49, **1.57** |
| a scan of 10 million rows under changes, s | twice | 7.6, 5.2, 6.7 | 9.8, 6.7, 8.8 |
| the same just after all keys were loaded | twice | 6.4, 5.7, 5.7 | 9.9, 8.3, **16.7** |

Phases of 8 s can't show whether the writes' p99 is within 5%: it varies threefold between runs, probably by whether a slow moment of the store falls into one.

These changes were measured on a busy machine.

| change | before | after |
| --- | --- | --- |
| A set of keys without pointers, whose probes overlap, in place of Go's map (`BenchmarkContest`, s) | 1.38, 1.80, 1.75 | 0.70, 0.75, 0.76 |
| That, with shares that grow with a node's memory: Iceberg loads, one run each, s | 14, 6.2 | 1.4 to 2.0 |
| A lookup goes on from the last one of its key: the share of CPU that reads unsettled rows | 55% | 3% |
| It then passes over files and writes by their ids, without asking the set of removed rows: lookups refused | 58% | none |

The last two go together. The first of them alone made lookups slower, because each asked that set about every write of the tail.

## What breaks next

- The row cache takes no row group that has holes. Live copies and erased files have them, so in an old table a key that has not changed lately costs a GET. No run was long enough to show that.
- With millions of unsettled rows, each share reads the table again. That is the likely cause of the slow scan after a load.
- A delete of over 256 rows on a changing table holds its writers while it reads all keys. That was not timed.
- A node caches eight million graves. Beyond that, each read of a changed key fetches them again.
- The limit of 50 million keys is five times what was measured.
