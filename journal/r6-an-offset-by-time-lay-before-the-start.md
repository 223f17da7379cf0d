# An offset by time lay before a keyed partition's start

**Found by** the independent test of the Kafka fixes.

**How it showed.** A consumer that sought by time was out of range, and got none of the 100 rows that were left.

**The cause.** The search found a keyed table's expired rows until they were erased.

**The fix.** [It passes over](../internal/read/consume/offsets.go) the records below each partition's start. So a search in a keyed table now works the starts out first.

**The tests.** The case `kafka-search-by-time-in-a-keyed-table-is-out-of-range`.
