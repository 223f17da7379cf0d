# CSV and Arrow from clients that we can't trust

## Arrow

arrow-go reads IPC streams, and recovers from its own panics. But it sizes slices by counts in the stream's metadata,
and in Go running out of memory is no panic: it ends the process. One bad request could kill a node, and a client's
retries the rest.

| option | trouble |
| --- | --- |
| The library, with a bounded allocator | The allocator sees buffers, not the slices of fields and metadata. |
| A reader of our own | Hundreds of lines for dictionaries, views and compression, which pandas and its kin do send. |
| A child process | Bounded for sure, but a process for each write. |
| **Walk the metadata first**, then the library with a bounded allocator | The walk must know what the library trusts, so an upgrade needs a fresh look. |

`TestNoChangedByteDoesHarm` changes each byte of three small streams in turn, and fails without the walk. It also
showed that our first walk was wrong: we checked each buffer count that a batch had, but the library reads as many as
the schema implies, past the list's end. One changed byte in 424 made it ask for 8 TiB. After the fix, a minute of
fuzzing (429,000 inputs) found nothing; that is not much.

A small stream can also stand for a huge one, through compression, a dictionary, or a column of 2⁴⁰ nulls. Decoded
values are counted against the limit on bodies.

## CSV

`encoding/csv` would change data: it can't tell `""` from an empty field, turns a quoted `\r\n` into `\n`, and skips
the blank lines that are a one-column table's nulls. Our own splitter is 60 lines, and a test sends every type through it and back.

## Cost

`BenchmarkParse`, four columns, body to Parquet, the range of three runs on a busy shared machine:

| | 20 rows | 20,000 rows |
| --- | --- | --- |
| NDJSON | 46 to 48 µs | 21 to 22 ms |
| CSV | 45 to 49 µs | 19 to 20 ms |
| Arrow | 55 to 64 µs | 21 to 23 ms |

We had expected Arrow to be the fast way in. It isn't: all three fill the same row-by-row builder, and Arrow's numbers
go through text so that one piece of code decides what fits. It is there for convenience.

We also feared the library's weight in every process. None of its packages is among the twelve slowest to initialise
(the twelfth took 0.5 ms), so it stays in the one binary.
