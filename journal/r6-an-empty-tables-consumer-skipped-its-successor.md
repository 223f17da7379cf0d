# An empty table's consumer skipped the table that took its name

**Found by** the independent test of restores and swaps. A group had subscribed to a table that never had a row. Its successor had lost a row to retention, so the group got `OFFSET_OUT_OF_RANGE` and skipped every row. A topic that left such a table after its drop did the same.

**The cause.** [An arrival](r6-an-arrival-left-no-mark.md) was marked only if the name or the topic had given out an offset, and only in a table that had a jump.

**The fix.** It is enough that another table has had the name or the topic. A table without jumps gets one from 0 to 0 before its mark, once the cluster is at format 6. No offset changes.

**The tests** are `a-consumer-of-an-empty-table-skips-its-successor`, `a-consumer-of-an-empty-table-skips-its-topics-next` and `TestTheArrivalOfATableThatHasNeverJumpedIsMarked`.

**The cost.** One or two more reads of the catalog for a rename or an undrop.
