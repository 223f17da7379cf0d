# Debezium must send whole rows, or its batch is refused

**The problem.** Postgres does not log a large value that an update leaves alone. Debezium sends a placeholder for it, or null for some arrays. Nodes filled placeholders in from earlier rows, rejects and other batches.
That took about 900 lines, and still gave wrong values in three known ways. A null can't be filled at all: an update of another column took 2,000 numbers from a `float8[]`.
An event that did not fit became a reject, which left one stale row in a table that looked current.

| option | verdict |
| --- | --- |
| Mend the three ways | Each earlier fix had brought the next bug, and none helps with the null. |
| Make a reject of each such event | The stale row is a wrong answer. |
| Refuse every such batch for good | Built first. Connect stops, and its log has the setting to change. But see below. |
| **Do that, but have Postgres's events that only don't fit sent again** | Chosen. Connect goes on by itself once the table is altered. |

**A stop lost rows.** One row of a `COPY` of 2,000 did not fit. After the column was widened and Connect restarted, 115 rows were missing.
The rows of one page share a position in the log, and Debezium 3.1 resumes after the position that it has saved. That is [its own bug](https://github.com/debezium/debezium/pull/7531), but a stop for each new column would have made it common.
The other refusals still stop Connect, since nearly all come at a mirror's start, or need a new copy anyway. The test is `real-debezium-loses-part-of-a-copy-after-a-refusal`.

**A refusal alone is not enough.** A producer that is told of a failed batch starts a new epoch, and sends the batches behind it. So a topic of Debezium's takes only a producer's first epoch.
Connect never goes on after a failed batch anyway.

Those later refusals at first filled the status page, which has eight entries for a token, and hid the refusal that had caused them. They are no longer noted there.

**Only Postgres's updates need `before`.** Its absence is what shows the default replica identity. Other databases' placeholders are refused too.

**Values with two readings.** Without a schema, a number for a timestamp needs the column's unit, and text for a `binary` column is refused. To refuse only text that looks like hex would stop a stream at one value in 256.

**Deferrable keys.** `UPDATE t SET id = id + 1` sends a delete and a creation for each row, and each delete removes the row that has just taken its key. No other sink was run, so this does not count as the client's fault.

| option | verdict |
| --- | --- |
| Compare a delete's `before` with the table's row | It costs a read for each batch, and a replay after a restart would look like a breach. |
| Skip a delete whose `before` is another row | It gives the right rows where it is noticed, and hides that it sometimes is not. |
| Refuse it, within a batch | Connect sends a transaction's first event at once, so two events are often in two batches. |
| **Refuse it within a transaction** | Chosen. A node keeps the digests of the open transaction's rows, up to 4,096 from earlier batches and 16 MiB in all. |

**What no event shows.** A shift of rows that are equal but for their keys has the same events as one row that moves several times.
Under the default identity, an update of the key sends the same events for a large `float8[]` as for a null one under `FULL`. The manual's setup rules out both, and nodes can't check that.

[A second test](r7-debezium-stops-only-for-a-breach.md) narrowed the check of shared keys, and added one for such updates.

**The cost.** Postgres logs each updated row twice. A column that is too narrow holds up its table, and in the end the whole connector.
