# Time travel showed another moment

**How it showed.** Spark, PyIceberg and ClickHouse got the table as it was up to 60 s before the time that they asked for. [DuckDB's](r4-31-duckdb.md) had been fixed already.

**The cause.** Only loaded versions have snapshots, and one stood for the table until 50 s after the next change.

**The fix.** A gap now begins with that change. It is an entry of the log whose snapshot is not listed, so the list does not grow.
It costs availability: on a busy table, travel by timestamp nearly always fails. No format changes.

**The tests.** `TestTimeTravelShowsAMomentCloseByOrFails` and `test_time_travel_shows_a_moment_close_by_or_fails`, which now allow no other moment for any engine.
