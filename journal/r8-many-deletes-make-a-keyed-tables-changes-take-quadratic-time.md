# Many deletes made a keyed table's changes take quadratic time

**Found by** the test of limits. After 1,500 deletes of 2,000 rows, a read of ten changes sent nothing for 39 to 46 s.

**Cause.** For each removed row, the contest tried one removal after another to find when it had gone. Consumers' surveys and searches by time use the same code.

**Fix.** A tree of unions finds the removal, and the last one found is tried first. A list of sorted ranges would be as fast, but takes 24 bytes for each scattered row.

| three million deleted rows, on a busy machine | the read |
| --- | --- |
| 1,500 deletes, with the tree alone | 8.5 s |
| and trying the last one first | 6.8 s |
| 15 deletes, for comparison | 4.6 s |

**Tests.** `many-deletes-make-a-keyed-tables-changes-take-quadratic-time`, `TestAnIndexFindsTheFirstSetWithAnID`.

**Cost.** One more copy of the removed rows' ids for each factor of 16 in the number of removals.
