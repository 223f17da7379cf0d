# Statements replaced writes to their keys that they had not read

**Found by** the independent test of engines.

**How it showed.** An overwrite that found no row, or a MERGE that only inserted, landed over a depot's write to its key. With Spark's cache on, so did any MERGE, and a DELETE left a row that had been updated, if another thread had committed meanwhile.

**The cause.** Keys were watched only if the commit showed that it had read. And another thread's commit moves a statement's files to the folder of a later view than it read.

**The fix.** The keys of every commit are watched, but for a streaming sink's. If Spark's table was first loaded before the folder's view, the statement is refused if it would replace, without removing it, a row from between the two.
A row that its parent had already removed is left to the holder to judge. To watch all keys from the first load would have refused a session's second UPDATE of any key.

**What it costs.** An INSERT into a keyed table can get 409, has the kind `update` in the history, and may hold the table's writers for one round between origin and holder.

**The tests.** The cases `overwrite-of-a-keyed-table-replaces-an-unread-write`, `cached-merge-replaces-an-unread-write-to-a-key` and `cached-delete-leaves-a-row-that-was-updated`, and `test_a_merge_that_only_inserts_replaces_no_write`.
