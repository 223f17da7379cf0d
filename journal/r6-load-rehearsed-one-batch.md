# A late infinity left a new table half loaded

**Who found it.** A reading of this journal.

**The cause.** Only the first batch of Parquet was judged before the table was created.

**The fix.** Every batch is.

**The tests.** `testLoadOfParquetWithABadRow`.

**What it costs, and what is left.** A load that creates its table converts every batch once more. In an existing table, a bad row stops the load part-way, as in any file.
