# Wrong or changed values

## Spark's changelog over a delete of whole files

A changelog scan reads the added and deleted entries of each snapshot that is no `replace`. Our `delete` snapshot adds every remaining file anew, and has no
deleted entries. With rows 0 to 29, of which 20 to 29 were deleted, Spark reported 0 to 19 as inserted again, and nothing as deleted.

| option | why not, or why |
| --- | --- |
| Write true deleted and existing entries. | The same manifest later serves as the table's first `append`, where every file must be added. It would take two manifests for each base, and the changelog would still fail at any delete of part of a file. |
| List an empty manifest of deletes. | **Chosen.** Spark refuses a changelog over any snapshot that has one, so all deletes now behave alike. It costs one PUT, and all four engines read the snapshot. |

## When a number is a double

`load` infers a double only if the shortest text of that double is the same number. NumPy prints 0.1 as `1.000000000000000056e-01`, so a number with an exponent
may also be the double printed at that length. Allowing that without an exponent would turn the amount `123456789012345.61` into `123456789012345.6`.
The price is that a column printed with C's `%.17g` becomes a decimal. A string would also keep the digits, but compares wrongly.

A time with a zone is refused by a `timestamp` column, unless the zone is UTC. Keeping the local time would have suited pandas, but the same value as text is refused, and rightly: either reading is a guess.

## PyIceberg and widened columns

PyIceberg 0.12 binds a filter to each file's own schema (`_task_to_record_batches`). In a file of floats, `c < 1e300` becomes "always true" and matches nulls, and `c > 0.999999999` becomes `c > 1`.
`test_pyiceberg_bugs.py` shows both, and the first for an `int`, on a table that PyIceberg alone made, wrote and widened.

Bounds and null counts can't help: they only choose the files, and these files do have matching rows. Rewriting the files would help once it is done, but until then a load
would have to copy the whole table or be refused to all engines, for a widening that Iceberg defines as a change of metadata.

The model-based test had added `IS NOT NULL` to such filters, on any double column. It now sends the plain filter, and demands exactly the model's rows plus the nulls of the scanned files
that hold floats. It also sends the filter with `IS NOT NULL`, and demands exactly the model's rows. Both tests fail once PyIceberg is fixed.
