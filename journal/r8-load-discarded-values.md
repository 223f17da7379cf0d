# `load` sent values that the nodes discard or round

**Found by** the two tests of clients and connectors.

| how it showed | cause | now |
| --- | --- | --- |
| Without a header, a file's last fields were lost. | A file as wide as the table was taken for a read of it, so they went to filled columns. | `load` stops. Whether such a field is a time of arrival or the user's own time can't be told. |
| An unfit row that was read and loaded became a sound row of nulls. | Its record is only in `_turntable_value`. | `load` stops at a row that has a record or an error and no other value, in every format. |
| 9007199254740993 was rounded into a `float`. | The float was compared with the number's double. | The double must keep the digits too. |
| Spark's Parquet of version 2 was called damaged. | Arrow's library has no decoder for `DELTA_BYTE_ARRAY` of a fixed length, and panics. | `load` names the column and the way out. It still can't read the file, so that case is expected to fail. |

Refusing every `_turntable_value`, as engines' inserts do, would have stopped each copy of a topic's sound rows, whose values do land.
A table that `load` itself has created is left as it was: it has said that it does not keep those columns, and the source still has the records.

**Tests.** The cases `load-drops-the-fields-that-fall-on-filled-columns`, `getting-rows-back-turns-unfit-rows-into-empty-sound-ones`,
`load-turns-unfit-rows-into-empty-ones-in-any-format`, `load-rounds-a-long-number-into-a-float-unasked` and `load-calls-sparks-parquet-with-long-decimals-damaged`.

**Cost.** One more pass over a batch that names those columns, for a table that has them.
