# One library reads foreign Parquet

Engines' files were read with Arrow's library, and `load`'s with parquet-go. Five cases showed files that `load` refused or misread.

## The options

Both were tried on the 85 files of Apache's parquet-testing, among them nested and damaged ones.

| library | for | against |
| --- | --- | --- |
| parquet-go | It checks pages' checksums, and passes over empty pages. | It refuses a key without a value and a row group without rows, read times of 12 bytes as 8, and needed 118 lines of ours to notice its own wrong deltas. |
| Arrow's, as it comes | It assembles nested values. | It refuses Spark's times outside 1677 to 2262, the older LZ4 and a page of only nulls. It ignores checksums, and ends a column at a page without values. |
| Arrow's, given a footer without logical types | Values come out as stored, so `load`'s own rules apply, and its writes keep their bytes. | `parquet_pages.go` must fill the gaps for pages. |

The third was chosen, since nested types need it. With flat columns only, 51 of the files load, where 44 did. The three that no longer do are damaged on purpose.
The 41 that both builds load give the same rows, and the new build takes each for a repeat of the old build's load.
The swap alone would have silently lost the checksums, and only that comparison showed the empty pages.

## Rehearsal

A Parquet file is now read once before its table is created, so that a refusal leaves no table. Dropping the table afterwards would cost nothing,
but another writer may have found it by then. Only the first batch goes through the node's parser, so a later infinity still stops a load part-way.

## What `load` costs

Seconds of the command's CPU for 300,000 rows of six columns: the best and worst of three alternating runs on a crowded machine, whose wall times say little.
The right columns include [the checks of text](r5-load-asks.md). The changes were not timed apart.

| file | `52f489f5`, new table | existing table | now, new table | existing table |
| --- | --- | --- | --- | --- |
| CSV | 2.00 to 2.13 | 0.51 to 0.63 | 2.64 to 2.82 | 0.63 to 0.70 |
| NDJSON | 5.14 to 5.48 | 1.95 to 2.14 | 3.62 to 4.18 | 0.57 to 0.62 |
| Parquet | 0.26 to 0.32 | 0.23 to 0.33 | 0.50 to 0.58 | 0.33 to 0.39 |

A file of 100 rows takes 0.07 to 0.12 s in both. The check for rounding parsed every line of JSON, at 3.3 s for a million, and now covers all tables, so `mayBeChanged` spares the lines that can't fail it.
Inferring types is most of what is left for text: 16 of 25 s in a profile of the three formats. It runs once for a table, on one core, and was left alone.
