# Six answers that stay as they are

A review of the manual listed these as caveats that allow a wrong answer. None was changed. These are arguments from the documents and the code, and nothing was built for them.

| answer | why no fix is right |
| --- | --- |
| 410 for an earlier version with a `where`, although no erased row matched | To know that, a node needs the erased values or their bounds. Erasure promises that both are gone. |
| 410 for a range beside a removal of over 8 KiB of ids | The ids were in an object that has been collected, and the record has only their bounds. Keeping them for ever would let a table with retention grow without bound. It is a refusal, and never wrong rows. |
| A follower is told of no delete, and gains no column | Its stream is the appended rows, with fixed columns. A program of `143dcc3b` would take a notice of a delete for a row, and CSV and Arrow can't gain a column midway. Breaking followers off at each delete would end all followers of a table with retention. |
| In a keyed table, a late older row brings a deleted key back | The manual tells users to take back a row with a far-future `newest_by` by a delete. If the delete were remembered, that key could never be written again. A removal (`_turntable_deleted`) is remembered. |
| `as_of` for the last moments can change | A version gets its time when its rows are uploaded, so that a replay gives it the same. It may land up to three epochs later. An answer could be final only if `as_of` refused or waited out the last 90 s, which would break `as_of` of the present time. Each answer is a true version, with every write that was acknowledged by then. |
| `table_altered` after a client's own lost answer | The history says which token made a change, but not which request, so a client can't tell its own from a colleague's. The refusal is true: the table has been altered, and no attempt can land any more. |

A write without a generation, after `OPTIONS` got 405, [is now refused](r6-repeats-in-tables-that-cannot-be-asked.md) if a former table may have it.
