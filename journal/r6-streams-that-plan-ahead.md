# Spark's asynchronous planner delivered old rows

**Found by** the independent test of the doors. Both faults need `async-micro-batch-planning-enabled`, which is off by default, and a rate limit.

**A stream from a time got the older rows, and deleted ones.** The planner takes the added files of its first snapshot whatever the operation, and a `delete` or a `replace` of ours adds every file anew.
It takes only as many as the summary counts. So Java's loads and the bucket's metadata now count none, unless the snapshot is an append.
The tests are the case `a-spark-stream-that-plans-ahead-starts-before-its-time`, and `test_a_stream_that_plans_ahead_takes_no_row_from_a_replace`.

**A stream whose snapshot is gone starts anew. This is open,** and `a-spark-stream-that-plans-ahead-gets-the-whole-table-again` is expected to fail. No fix was built, for these reasons from Iceberg's source:

- The stream's place is in its checkpoint, and in no request. If the metadata lacks that id, `AsyncSparkMicroBatchPlanner` starts at the oldest ancestor, by the function that a new stream uses.
- From there it tests each snapshot's operation and opens each append. A new stream with the default planner does all of that too. So whatever in the metadata fails the one, fails the other.
- A node could go on listing departed ids, as snapshots that can't be read. But a stream may have stopped at any of them, for any time, so a bounded list would only put the fault off. Publishing does that already.
