# A framed row remembers which columns took its fields

**The problem.** A consumer's Avro, Protobuf or JSON record is [made again from its row](r5-kafka-fetch.md), and fields were matched to the table's present names.
We knew of one wrong answer: a null after a rename, once a new column had the old name. Scripts of alterations showed more, and worse:

- After a swap of two names, or a drop and a rename to the dropped name, a field had **another field's value**.
- If a schema had both the old and the new name of a column, the one value came back in both fields.
- Rescued fields were looked for in the present rescue column, and those of a struct under its present name.

A struct's own fields can only be added, so their names are safe.

| option | verdict |
| --- | --- |
| Guess from which columns are null. | It can't see a swap. |
| Undo the history's alterations back to the row's version. | A write that races a rename lands by the names that it was parsed with. And a fetch would read all later history. |
| A list in the root of every name that has passed on, and its length in each row. | It is free until a name passes on. But the list only grows, so some rename would have to be refused. |
| **Each row keeps the ids of the columns that took its fields.** | Chosen. It is exact whatever happens later, and only package `framed` knows of it. |

This *binding* follows the frame in the same hidden column, so files get no more columns. It takes two bytes for a column, and is the same in nearly all rows, so it compresses well.
It names a field by its place among the schema's sorted names, and has a checksum of those. If another registry gives the id to another schema, the row is delivered as plain JSON, and not with values in the wrong fields.

**What it costs.** One core made a batch of Avro records with random longs into a write, in three alternating runs at a load average of about 100. So the times are rough.

| batch | µs before | µs after | bytes before | bytes after |
| --- | --- | --- | --- | --- |
| 20 records of 10 fields | 34, 40, 38 | 43, 44, 40 | 571 | 598 |
| 1,000 of 10 | 1,258, 1,140, 1,265 | 1,360, 1,447, 1,347 | 21,394 | 21,421 |
| 1,000 of 100 | 14,508, 14,637, 15,931 | 15,337, 16,460, 14,343 | 213,408 | 214,952 |

**What it does not cover.** A JSON field that no schema names comes back under its column's present name, as in a record without a frame. If that is a name of the schema's, the record is delivered as plain JSON.
