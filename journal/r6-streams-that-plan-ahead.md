# Spark's asynchronous planner delivered old rows

**Found by** the independent test of the doors. Both faults need `async-micro-batch-planning-enabled`, which is off by default, and a rate limit.

**A stream from a time got the older rows, and deleted ones.** The planner takes the added files of its first snapshot whatever the operation, and a `delete` or a `replace` of ours adds every file anew.
It takes only as many as the summary counts. So Java's loads and the bucket's metadata now count none, unless the snapshot is an append.
The tests are the case `a-spark-stream-that-plans-ahead-starts-before-its-time`, and `test_a_stream_that_plans_ahead_takes_no_row_from_a_replace`.

**A stream whose snapshot is gone starts anew. This is open,** and `a-spark-stream-that-plans-ahead-gets-the-whole-table-again` is expected to fail. The fault is Spark's: on Apache's reference server, such a stream also goes on at the oldest snapshot, and misses a row without an error (`test_on_apaches_server_a_stream_that_plans_ahead_starts_anew_once_its_snapshot_is_gone`).

**What was tried.** A proxy gave the oldest snapshot an empty parent, at which a stream that starts anew should stop.

| the parent's operation | the stream whose snapshot is gone | a new one that plans ahead | a new one with the default planner |
| --- | --- | --- | --- |
| no such parent | starts anew | works | works |
| `overwrite`, `delete`, or an unknown one | fails, as it should | works | **fails** |

So that would stop every ordinary new stream. Iceberg's source says why nothing else will do:

- The stream's place is in its checkpoint, and in no request. If the metadata lacks that id, `AsyncSparkMicroBatchPlanner` starts at the oldest ancestor, by the function that a new stream uses.
- From there it tests each snapshot's operation and opens each append. A new stream with the default planner does all of that too. So whatever in the metadata fails the one, fails the other.
- None of the planner's settings can come from a table's properties.
- A node could go on listing departed ids, as snapshots that can't be read. But a stream may have stopped at any of them, for any time, so a bounded list would only put the fault off. Publishing does that already.
