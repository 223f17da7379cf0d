# A group skipped a table that had taken its name

**Found by** the independent record of all clients. From the second daily swap on, a group got `OFFSET_OUT_OF_RANGE` and skipped every row, if the new table had lost a row to retention before the swap. A restore could do the same.

**The cause.** The mark of where a table ended when it took the name was made only together with a jump. A table that is built under a used name needs no jump. And a restore's jump removed a mark at or beyond its position.

**The fix.** A rename or an undrop makes the mark whenever another table has had the name since this one. A restore keeps it, at its own position at the latest.

**The tests** are `a-consumer-skips-a-table-that-was-built-under-a-used-name` and `TestATablesArrivalIsMarkedWithoutAJumpAndOutlastsALoss`.

**The cost.** One more read of the catalog for such a rename. Tables that took their names earlier get no mark.
