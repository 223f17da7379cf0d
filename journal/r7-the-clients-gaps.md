# The clients' gaps

Six interfaces were several times slower than the tools that their users know. Four got cheaper, and **none has met its target.**

**Conditions.** All runs were on 32 cores that other work kept at a load of 70 to 190, so times scatter by a factor of two, and CPU times say more.
The doors of `test/doors` ran on narrow rows of a new seed, and checked every row. Old and new alternated three times, and each figure is the mean of two calls. Nothing was timed on a quiet machine.

| | before | after | beside it | target |
| --- | --- | --- | --- | --- |
| own keys, 200 Go writers, 4,820 writes: rate as a share of unnamed writes' | 0.41, 0.56, 0.53 | 0.57, 0.69, 0.68 | | 0.9 |
| the nodes' CPU for those, ms | 3,720, 3,335, 3,575 | 2,070, 2,115, 2,045 | unnamed: 1,150 to 1,460 | |
| Python's dicts, 8 MB, ms | 1,321, 1,104, 887 | 1,149, 893, 2,019 | pyarrow: 139 to 267 | twice that |
| CPU to encode one dict, µs, in one process | 11.4 to 12.1 | 6.2 to 8.5 | pyarrow: 1.2 to 2.4 | |
| Python's `writer.add`, 48,193 rows, ms | | 1,353, 959, 1,461 | confluent-kafka to its mock: 1,386, 855, 1,086 | half of that |
| a read of 32 MB as Arrow, ms | 220, 205, 173 | 171, 143, 161 | pyarrow: 25 to 106 | 1.5 times that |
| the nodes' CPU for it, ms | 185, 165, 180 | 140, 140, 140 | | |

## A write with its caller's own key

The client asks for the table's generation first. Each question was a read of the table's head, for which etcd walks the whole tail.
Now the question has `Prefer: return=minimal`, and a node's questions for all tables share one call that reads only the roots' revisions. That call still begins after the question, so no promise changes. An older node ignores the header.

What is left is the second request, which keeps the wait longer too: 200 writes in turn from Python took 3.2 to 3.8 s with keys, and 2.4 without (one run).
**The question can't be left out.** Suppose that a write goes with a kept generation, its answer is lost, and the retry finds its name in a table that has since been dropped.
Either this call's attempt landed just before the drop, or an earlier call's did and the write is owed to the new table. Only a mark of the call in the stored write could tell those apart, which changes the format.
Sharing one question among a client's callers was not built, since one silent node would then hold them all.

## Python

`JSONEncoder` makes a C encoder for each call. The client now keeps one, and skips the search for made-up keys if the rows are flat and their keys are strings. The bytes are the same, as repeats need.
The rest is JSON itself, of which a third is `isoformat`. Twice pyarrow's time needs Arrow bodies, which would give repeats other bytes and values other rules. The end-to-end runs scatter too much to show the gain.

`Writer.add` merges a thread's rows for one table into one write. It takes 11 to 12 µs of CPU a row, and confluent-kafka with `json.dumps` 10 to 11. Encoding alone takes 6 to 8, so twice its rate can't be had with JSON.
A row is encoded in the call. If it were copied and encoded later, one unfit value would fail its neighbours.

## A read as Arrow

Arrow's builders took half of a read's profile, as they grew new buffers for each batch. Flat columns are now laid out in reused buffers. The rest is decompressing and decoding on one core, where pyarrow uses 32.
Decoding row groups side by side was not tried.

## `load` on S3 latency: unchanged

16 MB of NDJSON took 2.7 to 3.9 s, of which any load takes 0.6 to 1.0. A batch is sent only when the last has landed, which keeps the rows in order, and keeps all that follows a bad row unsent. Neither option was built:

- **Larger batches** gave under twice the rate in an earlier trial. They change the cuts by which a load resumes, and fail under a small `--max-body`.
- **Several batches in flight** keep the cuts, but a node must hold each back until the one before has landed *with that body*. Otherwise a batch that waits behind a bad row could land after the corrected one, whose cut has moved.
  A bulk write's pack has no description, so its origin could hold it between upload and commit with no risk of a replay. That needs a new state in the write machine, and a header that older nodes must not ignore.

## A keyed table's consumer beside deletes: unchanged

[deletes.py](../test/doors/deletes.py) consumes 3 million rows beside seven deletes a second. It took 3.8, 4.0, 4.5, 6.8, 8.1, 9.1 and 16.7 s, and 2.0 to 4.5 without deletes.
**The cause:** each delete drops all of the table's chunks. A node makes up to 16 MB of records, the next fetch takes 4 MB of them, and by then a delete has dropped the rest. So some 25 fetches in turn each wait 0.1 to 0.4 s for a new chunk.

**What failed:** `79788274` kept the chunks, made some ahead, and used one again if its rows' keys showed that no delete had touched it. It took 13.5, 6.9 and 4.4 s against 3.8, 4.0 and 4.5 in alternation, and in the one pair that counted them it encoded as many bytes, so it was taken out.
The wrong guess was that most chunks would be spared. Probably too few are: one spans a sixth of this table, and each new manifest ruled them out as well. Cutting the deleted records out of a kept chunk is untried.

## This round's features

These are three runs of `make doors` on narrow rows, side by side, in ms. None stands out from its plain door on large input. The writes of one row were the first to their tables. Managed topics and the mirror were not timed.

| | one row | 32 MB |
| --- | --- | --- |
| a frame, plain | 12 to 14 | 462 to 630 |
| into filled columns | 38 to 44 | 573 to 909 |
| by a token with `where` | 27 to 50 | 317 to 531 |
| a read of one customer's rows | 5 to 8 | 99 to 194 |
| by a token with `where` | 4 to 8 | 90 to 238 |
| the newest row of one customer | 5 to 10 | 88 to 137 |
| of 200 | 5 to 9 | 182 to 329 |

`make doors` used to time one row as a new table's first write. Each node has now taken a row for the table before.
