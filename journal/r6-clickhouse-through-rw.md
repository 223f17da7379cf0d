# ClickHouse could not read through `/iceberg/rw`

**Found by** the second independent test of engines. The line that causes it is in `143dcc3b` too.

**How it showed.** Every query got 404 from the store.

**The cause.** A writer is shown its staging folder as the table's location. ClickHouse looks for the table's files under that location.

**The fix.** ClickHouse's loads, which its `User-Agent` shows, are answered as a reader's on that base URI too. They get a reader's keys.

**The test.** The case `clickhouse-cannot-read-through-rw`.
