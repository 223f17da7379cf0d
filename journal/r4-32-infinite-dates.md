# `load` turned DuckDB's infinity into a day

**How it showed.** From a Parquet file of DuckDB's, the date `infinity` landed in a `string` column as `5881580-07-11`. Infinite times did the like, and those in nanoseconds are, as numbers, times in 1677 and 2262, which a `timestamp` column can hold.

**The cause.** DuckDB stores them as the largest number of their type, or its negative, and Parquet has no mark for that.

**The fix.** In a file that names DuckDB as its writer, [a string gets `infinity` or `-infinity`](../internal/cli/load/parquet_infinity.go). `load` refuses such a value if it is in nanoseconds and meant for another type, or if it would be rescued. A node refuses the other rows, as before.
From any other writer the same numbers stay what Parquet says they are, since pandas's last time is one of them.

**The cost.** A file whose infinities an earlier release has loaded into a string now gives other writes, so loading it again is refused.

**The test.** `TestDuckDBsInfinityIsKeptOrRefused`.
