# `load` moved Spark's old days, and three more values were changed

| how it showed | the cause | the fix, and its test |
| --- | --- | --- |
| From a file that Spark wrote in its `LEGACY` mode, 0001-01-01 landed as 0000-12-30, and a time in 1500 nine days late. | Spark then counts by the Julian calendar, as Spark 2 always does, and says so only in the footer. | In such a file, [`load` refuses](../internal/cli/load/parquet_calendar.go) dates before 1582-10-15 and times before 1900, as Spark does where it cannot tell. `TestSparksJulianDaysAreRefused`. |
| An INT96 time lost its nanoseconds in a `string` column. | It was spelt as for a `timestamp`. | They are kept. `TestAStringKeepsTheNanosecondsOfAnInt96`. |
| A directory `city=M%FCller` gave rows of JSON a replacement character. | `encoding/json` replaces invalid UTF-8. | It is refused, as it was for CSV. `TestADirectorysValueMustBeText`. |
| Go's `client.In` listed 1073742000 for the float 1073741952, replaced invalid UTF-8, and dropped the seconds of a zone's offset. So a read or a delete picked other rows. | Only `Append` had [the check](r4-32-clients-changed-values.md). | `In` has it too. `TestInListsEachValueAsItIsOrRefuses`. |

**The cost.** Such a file of Spark's must be written again. A file whose INT96 nanoseconds an earlier release has loaded into a string is refused when it is loaded again.

**The attack,** by reading, found no file that the calendar check refuses beyond those named above, and no new way in which `In` changes a value. A node refuses `In` of `uint8` values, which JSON spells as bytes: give them as `int`.
[DuckDB's infinity](r4-32-infinite-dates.md) was still changed.
