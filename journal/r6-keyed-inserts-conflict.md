# An INSERT into a keyed table can get a conflict

**Found by** a review of the promises. It came with [the fix of a lost write](r6-statements-replaced-unread-writes.md), and is open.

**How it shows.** An INSERT gets 409 if one of its keys has been written since the engine's load. A commit that only adds rows should never conflict.

**The cause.** A MERGE or an overwrite that found no row must not replace a write that it has not read, and a node can't tell it from an INSERT.

**What was tried.** The requests of both were recorded behind a proxy, in search of anything that shows a plain insert.

| engine | compared with its insert | difference |
| --- | --- | --- |
| DuckDB 1.5 | a MERGE that only inserts | none |
| PyIceberg 0.12 | `overwrite` with a filter, and `upsert` with `when_matched_update_all=False` | none |
| Spark 4.1 | a MERGE that only inserts | none in the commit. The MERGE loads the table once more, and reports a scan. |

Spark's reports may be late or lost, and no load says which statement it is for, so their absence shows nothing. Nor does a token that may only insert, since such a MERGE removes no row.
Only a streaming sink's micro-batch says what it is, and that lands.

A build then let every commit land that only adds rows. DuckDB's and Spark's INSERTs landed. But so did DuckDB's `MERGE ... WHEN NOT MATCHED THEN INSERT`, and it replaced a depot's row of its key that had arrived meanwhile. That was undone.

**Why it stays.** Losing an acknowledged write is worse than a refusal that changes nothing.

**The tests.** The case `insert-into-a-keyed-table-gets-a-conflict` is expected to fail. `test_an_insert_makes_the_same_commit_as_a_statement_that_found_no_row` fails once an engine's two commits differ.
