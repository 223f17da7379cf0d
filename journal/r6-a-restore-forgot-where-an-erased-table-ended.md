# A restore forgot where an erased table ended

**Who found it.** The independent test of the operator's tools. After a restore without a backup and without a loss, the next table of an erased table's name began at offset 356,484,000,000.

**The cause.** Only the catalog kept an erased table's last offset.

**The fix.** The settings log carries those keys, and an erasure flushes it before it stores the note after which no restore reads the table. At first that was the last step, so a catalog that was lost while the objects were being deleted still took the end with it. A restore may now undo an erasure whose end is noted, so the next erasure notes the higher one. The keys exist only from format 6 on.

**The tests** are `TestAnErasedTablesEndOutlivesTheCatalog`, `TestATableThatIsErasedAgainAfterARestoreEndsWhereItDidLast`, `a-restore-forgets-where-an-erased-table-ended` and `a-restore-during-an-erasure-forgets-where-its-table-ended`.

**What it costs.** An erasure stores a part of the settings log, and waits up to 2 s for that in the background.

**What is left.** If the store does not take that part, the erasure goes on, since it has a deadline and may be what frees a full store. If the catalog is then lost before the log has caught up, the name's offsets still jump by billions (`an-erasure-without-the-settings-log-forgets-where-its-table-ended`). No fix was tried.

The independent test of this fix reached that jump with a store that was simply full, and a catalog that was lost just after the erasure.
