# Consumers did not get what was acknowledged

**How it showed.** A topic acknowledged any record. One that was no JSON, a tombstone, or JSON with a new field became a reject, which consumers never get.
With `--evolve`, new fields came back inside `_rescued`. Kafka Streams lost its state in that way, since its counts are eight plain bytes. The case is `an-evolving-topic-acknowledges-records-that-consumers-never-get`.

**The cause.** A consumer's record was made again from its row. Each release had taught that encoder more, and it could never cover a record that has no row.

**The options.**

| option | verdict |
| --- | --- |
| A hidden column with the bytes, and rejects delivered too | Fetches, starts, lags and seeks would all have to merge two contents, and a reject that is sent again would come twice. |
| Bytes only where the encoder's result differs | The encoder would run on every write, and a later rename would still change old records. |
| A second kind of topic, with only bytes | It leaves typed topics wrong. |
| **Ordinary columns with reserved names, which the node fills** | Chosen. Filters, deletes, erasure, restores and engines needed no code, and the same rule gives the writer and the arrival. |

`BenchmarkFilledColumns` measures a write of 20 JSON rows. These are medians of three runs, on one core of a machine whose load average was about 32 on 32 cores.

| write | CPU to parse, µs | to checkpoint, µs | bytes in a pack | bytes in a data file |
| --- | --- | --- | --- | --- |
| HTTP | 23 | 16 | 489 | 245 |
| with the writer and the arrival | 28 | 19 | 525 | 263 |
| Kafka | 31 | 18 | 530 | 251 |
| with the bytes, the error and the arrival | 59 | 53 | 1,102 | 738 |

So each filled column is a choice for each table, and only a table that a topic creates gets any by default.

**The encoder stays** for rows without bytes. To delete it would have saved about 1,400 lines, but today's consumers of Avro would have got JSON.
Rows with bytes still store their frames, so they can be made again after the column is dropped.

**What the first design missed.**

- *An added column does not end the generation.* A node with an older copy of the table would have gone on making rejects, and rows without a writer, after the addition was acknowledged. So adding a filled column is an edit, which does end it.
- *A null in `_turntable_value` is no tombstone.* Rows from HTTP have one too, and so do all rows once the column is dropped and added again. `_turntable_error` can be dropped as well. So a tombstone has a note in the hidden Kafka columns.
- *An unfit row has no time,* and so would never have expired. To allow only rules by arrival would have broken `retain` on a topic's table. So expiry searches a second time, for unfit rows by their arrival, as it does for rejects.
- *A CSV file without a header* is matched to the columns by position. In a table that has evolved, the filled ones are in the middle, and would have swallowed values. A file that is narrower than the table now passes over them.

**What is refused.** A table with a key or a required column can't keep bytes, since an unfit row would have to make up values that engines would show.

**Tried once each.** Kafka Streams 4.1 counted 3, 6 and 9 in three runs from an empty disk, with its changelog's topic defined beforehand.
Java's consumer and librdkafka got the same 810 records from a cluster as from Apache's broker 4.1, with null and empty keys, values and headers, and values of up to 16 MB.

**The tests** are `holds-consumers-get-the-bytes-that-were-sent`, `holds-filled-columns-through-every-door` and `test/readers/test_filled.py`.
