# A transaction's second delete removed rows with nulls

**Found by** the independent test of engines.

**How it showed.** `delete("id = 1")` and then `delete("val != 'ok'")` also removed the rows whose `val` was null.

**The cause.** Nodes hide from writers the statistics by which they would drop such a file unread. But the first delete made a copy with PyIceberg's own.

**The fix.** Writers are shown `write.metadata.metrics.default=none`.

**What it costs.** A transaction's later statements open all of its own files.

**The tests.** The case `pyiceberg-second-delete-of-a-transaction-removes-nulls`.
