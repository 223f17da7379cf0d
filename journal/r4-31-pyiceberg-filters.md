# PyIceberg's filters were wrong after an alteration

**How it showed.** After a float was widened, `x > 0.999999999` missed a row. `n < 5000000000` matched the nulls of a former int, and `s != 'a'` all rows from before `s` was added.

**The cause.** PyIceberg applies a filter to each file's own columns, on any Iceberg table. No metadata can prevent that.

**The fix.** A base lists copies, in today's columns, of the files that lack a column or have a narrower one (`iceberg/outdated.go`), and a new column makes a base due.
It costs each base of such a table those copies, of up to 32 MiB, until compaction has replaced the files. No format changes.

What is left: a table with more than that is listed as it is, and so are the files of an incremental read.

| option for larger tables | why not |
| --- | --- |
| Copy them in the load too. | Every base would write the whole table again, and a load has five minutes. |
| Have the owner rewrite them. | Each new column would rewrite the whole table, and the answers would be wrong until it had. |
| Refuse PyIceberg's loads. | A load does not say what its filter is, so it would end all of PyIceberg's and Polars's reads of a large table with one added column. |

**The attack.** Some 370 random steps of alterations, statements, large deletes and checkpoints, with filters in three engines after each, gave no wrong answer.
Older files of a widened decimal are not copied, and PyIceberg raises an error there for a constant beyond the old precision.

**The tests.** `test_pyiceberg_filters_rows_from_before_an_alteration`, and the case `pyiceberg-filter-is-wrong-after-an-alteration`.
