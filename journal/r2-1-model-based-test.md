# Testing with data unlike the benchmark's

## The problem

8,192 equal strings and one null made a table unreadable, after the write had been acknowledged. In a column with a dictionary,
parquet-go gives a page of nulls one empty run of indexes, and a guard that fuzzing had made us add took that run for damage.
Fuzzing had shown that bad bytes do no harm. Nothing had shown that all good bytes are read, because every test's rows looked like
the benchmark's, or were a few rows repeated.

## Keep the decoder, or replace it?

| option | for | against |
| --- | --- | --- |
| read with parquet-go's own reader | 350 fewer lines | 46 µs against 19 for a small file ([measured earlier](1-small-files.md)), and reads of merged files decode checked byte ranges, not whole files |
| keep it, and compare it with parquet-go's reader | no new dependency | that library also writes the files, so a mistake of its own would pass |
| **keep it, and compare it with Apache Arrow's reader** | a third opinion, which also checks the footers that we splice | one more module, for tests only |

`FuzzAgainstArrowsReader` takes random rows through writes' files and two levels of merges, with small row groups. It found no second
bug in decoding, splicing or the index. We had expected some.

## The test of the whole

[test/model](../test/model/README.md) drives real processes through the public interfaces. A test inside one process would be faster,
and could choose when to merge, but would have to be rewritten with the code that it guards. The price is that a seed replays the data
and the steps but not the timing, and that a run mostly waits: a checkpoint takes two or three epochs, and a merge needs twelve of them.
So epochs are 300 ms, and seeds run side by side on one cluster. A thousand seeds write 23 million rows, and took about three minutes
at 24 to 32 at once on a busy machine. We did not use `rapid`, since shrinking a run of many seconds that depends on timing would take too long.

Bugs planted one at a time, and how many of the default seeds then failed:

| planted bug | test/model, of 32 | against Arrow's reader, of 60 |
| --- | --- | --- |
| the page of nulls is refused | 8 | 3 |
| a bound of zero keeps its sign | 8 | 5 |
| our pruning is off by one at the upper bound | 23 | 60 |
| `after=V` keeps V's rows when they begin a row group | 3 | 0 |
| a file's bounds ignore a row group that has none | **0** | 8 |

Neither test is enough alone. The last bug needs a file of several row groups, so we added `-large`. Its 20 seeds read such files eight
times, and still missed that bug.

## What it found

- **Spark lost rows on a range of UUIDs**, in 2 of the first 30 tables. We knew that Iceberg's Java library orders UUIDs wrongly, and had left
  out their bounds. It also tests a condition against a row group's dictionary. The first fix was to give UUIDs no dictionary, which took
  60,000 rows of 100 UUIDs from 56 KB to 106 KB, and of 10,000 UUIDs from 288 KB to 982 KB. Instead those chunks now leave out the optional
  `encoding_stats`, without which a reader can't know that the dictionary holds every value.
- **`turntable read --where` could not name a column with `=` in it**, in 8 of the first 1,000 seeds.
- Two habits of PyIceberg that are not ours to fix. They are in [the documents](../docs/engines.md), and the test steps round them.

After those fixes nothing more failed: seeds 0 to 1,999 with the bounds on memory in place, and seeds 3,000 to 4,999 and 60 large ones with the new
Iceberg history as well. The last 2,000 wrote 46 million rows, and 378 of them saw a merge. PyIceberg, DuckDB and Spark agreed with the model
on 120 tables, each read whole and under eight conditions; 30 of those were read again under the new Iceberg history.

## Bounds, against the specifications

Every manifest and footer that the tests see is held against its rows (`test/model/data/statistics.go`).

| what | finding |
| --- | --- |
| `float`, `double` | Wrong: a bound of zero had the sign of one of the rows. Parquet asks for −0 below and +0 above, and Iceberg orders −0 first. Fixed. |
| NaN | No write takes one. The optional counts are left out, which engines must take for "unknown". |
| `decimal` | Right: signed order in all three of Parquet's forms, and the fewest big-endian bytes in Iceberg. |
| `string`, `binary` | Right: unsigned byte order. A bound over 64 bytes is left out and never truncated, so it can't split a character or fall below a value. |
| `uuid` | No bounds, and now no skipping by dictionary. |
| the other types, null and value counts | Right, also for columns that were added after a file was written. |
| pages | Engines' files have no page index. The test fails if one appears, until it is taught to check it. |

Row groups that were written before these fixes keep their old statistics, since merges copy full groups as they are.
