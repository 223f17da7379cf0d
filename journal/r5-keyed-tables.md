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
- Debezium under kills: the table equalled its source, but a change held the placeholder for an unavailable value. An update that a truncation has overtaken finds no row to take it from, and is now ignored.
  That cause was inferred. `TestATruncationGoesByTheSourcesOrderAcrossPartitions` has the case, and the unchanged test then passed.
