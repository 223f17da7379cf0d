# Overwrites passed for upserts, and an upsert for an overwrite

**Found by** the independent test of the doors. All three are faults of [an earlier fix](r6-overwrite-of-a-part.md).

| how it showed | the cause | the case |
| --- | --- | --- |
| A backfill from an earlier read lost three writes. | Among 5,000 new rows, each removed row's weight occurred by chance. | `pyiceberg-backfill-passes-for-an-upsert-and-loses-rows` |
| An overwrite from an earlier read undid updates of a keyed table. | Every removed row had a successor by its key. | `stale-overwrite-of-a-keyed-table-undoes-a-depots-writes` |
| An upsert on two columns got 400. | The search took such a column of values first, and never went back. | `pyiceberg-upsert-by-two-columns-is-refused` |

**The fix.** A commit must have the exact shape of PyIceberg's upsert. The append after its delete has one row for each removed one, and none of them is unchanged. The search for the join columns starts anew from up to eight columns.

**What failed.** PyIceberg does rewrite an unchanged row that has a `uuid` as bytes, or a null list of structs. So in a table with such a column, an unchanged row shows nothing (`pyiceberg-upsert-with-an-unchanged-row-is-refused`).

**A transaction that rewrites its own files** was at first judged by all its new rows, so an overwrite passed if a delete of one of its rows followed.
Now its successors too are only the rows that it appends after a delete, even if it rewrites them later. They may outnumber the removed rows only by as many as it removes of its own.
The tests are `test_a_transaction_that_rewrites_its_own_overwrite_loses_no_row` and `test_a_transaction_of_upserts_lands_though_they_rewrite_each_other`.

**What it costs.** More overwrites that were right need `turntable.allow-overwrite`, such as one by a list of keys of which some are new. Its commit is that of the backfill.

**What is left.** An overwrite from an earlier read still lands if it changes every row that it removes, and adds no other. It is then the same commit as an upsert of those rows.
`test_statements_that_must_end_differently_make_the_same_commit` compares the two. The earlier read is one more load, as any job makes that reads a table and upserts later, or it is another engine's.
Apache's reference server loses the row too (`test_an_overwrite_of_a_part_from_an_earlier_read_replaces_a_new_row`).
