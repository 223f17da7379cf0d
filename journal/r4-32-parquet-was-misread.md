# `load` stored wrong numbers from DuckDB's Parquet, and took a shortened file for whole

**How it showed.** 999 of 1,000 hashes in an INTEGER column were wrong. A file that was cut short during the load gave 1,500,000 of 2,000,000 rows. Both exited 0.

**The cause.** DuckDB's v2 writes deltas of 33 bits, which parquet-go unpacks as 32 without a check. The library also reports a missing row group as the file's end.

**The fix.** The decoder cannot be replaced, so each such page is first decoded in 32 and in 64 bits, and the file is refused if they disagree. The rows are counted against the footer.
The cost: those columns are read twice, and such a file must be written again.

**The tests.** `TestDeltasOfOver32BitsAreRefused`, `TestDeltasOf32BitsAreRead`, `TestParquetThatIsCutShortWhileItIsReadIsAnError`, and the cases `load-garbles-ints-in-duckdb-parquet` and `load-takes-a-shortened-parquet-file-for-whole`.

**The attack.** The tests fail without the fix. Of 24 more v2 files from DuckDB, with nulls, unsigned and 64-bit extremes, decimals and strings, 18 came back exactly and 6 were refused.
