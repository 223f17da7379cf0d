# Engines' statements on a hot table

**The problem.** An Iceberg commit says "the branch was at my parent". On a table that takes 300 writes a second it never is, and the files that a
DELETE points into are compacted within seconds. So we ignore that requirement, and commit what the statement did to rows: ids out, rows in.

## Which snapshot did the engine read?

| option | verdict |
| --- | --- |
| Look the parent's id up in the newest list of snapshots | The list is cut at 256, so busy readers would make statements fail. |
| The pin's token says | DuckDB does not send it. |
| **The table's location is a folder named after the view** | Every engine builds its paths from it. It also tells from which view each data file was written, so a rewrite that a client has moved onto a newer parent is refused, and cannot bring a deleted row back. |

The price: DuckDB cannot renew its store keys in the middle of a transaction if the view has changed, since the location is part of their scope. Keys last longer than a view.

## How does a pin move?

Java keeps a table's token for good, and a commit's answer cannot replace it. So the move needs state that every node sees.

| option | verdict |
| --- | --- |
| Any commit moves all pins of the table | One engine's INSERT would fail another's DELETE. |
| A bounded list for each table in the catalog | An eviction either hides a client's own write or fails a statement. |
| A key for each pin in the catalog | Any writer could fill the catalog. |
| **Empty objects, found by one listing** | Garbage collection takes them by their epoch. It costs a LIST for each pinned load, and two LISTs and two PUTs for each commit with a pin, within the readers' share of the budget. |

The token is the parent's with a suffix, which the door cuts off. So rights, expiry, revocation and the account needed no new code, and no signature.

## Reading foreign files

Running out of memory cannot be recovered from, and both Parquet libraries allocate for what a file claims. arrow-go's reader takes an allocator and decodes into our buffers, so we use that,
and close three gaps: the footer is parsed under bounds and encoded anew, zstd and Snappy may not outgrow a page's buffer, and delta encodings are refused. No engine that we tried uses them by default.
A minute of fuzzing (1.2 million inputs) found nothing more.

Rows of a rewritten file are matched by a SHA-256 of their values, one for one. Refusing rewrites would have left PyIceberg without DELETE.

## A wrong guess

We assumed that an engine writes only under the table's location. DuckDB 1.5 puts a position delete beside the data file that it concerns, and no property changes that.
The choice was no DELETE or UPDATE from DuckDB, a copy of every data file in staging, or keys that may also write `*-deletes.parquet` in the two folders that engines read.
We took the last. None of our objects has such a name, only an `admin` token's keys may do it, and a commit takes such a file only as position deletes.

## Figures

All are from one shared machine with a load average of 30 to 90 on 32 cores.

- **100 statements of 100** from the three engines at once, beside 300 writes a second and compaction, each checked against a model: `test_statements.py`.
- **Depots' p99** at 300 writes/s to one table with cloud latency, in alternating runs of 20 s: 126.5, 55.5 and 60.5 ms alone, and 58.3, 57.1 and 60.5 ms beside back-to-back UPDATEs from DuckDB (15 a run).
- **Large statements,** one run each: an INSERT of 3 million rows took 5.3 s, an UPDATE of 300,000 took 0.8 s, and PyIceberg's DELETE of one row among them 6.6 s. The node peaked at 389 MB.

Against Iceberg 1.11's reference REST catalog, with merge-on-read, snapshot isolation, default retries and no compaction. Each engine ran two each of INSERT, DELETE, UPDATE and MERGE, in one run:

| statements that succeeded, of 8 | PyIceberg | DuckDB | Spark |
| --- | --- | --- | --- |
| reference catalog, 2 appends a second | 7 | 8 | 8 |
| reference catalog, one appender at its limit (2.8 a second) | 2 | 7 | 2 |
| Turntable, 2 or 10 appends a second | 8 | 8 | 8 |

So retries carry an ordinary catalog further than we expected, as long as the appender pauses. The 24 statements took 142 s in the second row, and 5 s in the third.

## Two overwrites at once

At first any added row that equalled a dropped one cancelled it. An independent check then overwrote the rows 1 and 2 with 1, and at the same time with 2 and 3. Both commits landed, and only 3 was left.
The options that lost were ruled out by argument, and not built.

| option | why not, or why |
| --- | --- |
| Say so in the documents. | An acknowledged row was lost. |
| Refuse a commit whose survivors have been removed meanwhile. | PyIceberg's deletes would conflict with each other. |
| Cancel nothing. | The survivors of PyIceberg's deletes would land a second time. |
| **Cancel only with the files of an `overwrite` snapshot that is not from Java's library.** | Chosen. Java writes position deletes as it is told, and PyIceberg puts a statement's own rows into an `append`. |

That goes by how the engines behave. Another engine that overwrites in one snapshot, and does not name Java's library in its summary, would have the old fault.
