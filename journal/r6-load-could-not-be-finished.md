# A stopped load could not be finished after a widening or an upgrade

**Who found it.** The independent tests of files and of operations. The same command was refused, and advised `--as`, which doubles rows.

**The cause.** A piece is known by its bytes. Those depended on the table's types for Parquet, and on the release for empty rows of CSV.

**The fix.** The note keeps the form in which a load began. Choosing Parquet's form from the file alone would have stranded the loads that had begun before. A piece of CSV whose name is taken is also tried with its numbers as 143dcc3b spelt them.

**The tests.** `load-cannot-carry-on-with-parquet-after-a-column-is-widened` and `a-load-of-the-last-release-cannot-be-finished`.

**What it costs, and what is left.** A pipe has no such note, and nor has a load of 08d015a. A Parquet load of 143dcc3b gets it when it is run once more before the widening.
