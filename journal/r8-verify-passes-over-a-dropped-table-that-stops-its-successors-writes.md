# `verify` passed over a dropped table

**Found by** the test of the operator's tools. A dropped table's manifest was lost. Named writes to its successor got 503, since they are looked for there first, and `verify` found nothing.

**The cause.** `verify` listed only the tables that have a name.

**The fix.** It checks dropped tables until they are erased, and names one only if it is damaged. `verify NAME` checks those that had that name. The refusal of a write names the dropped table.

**The tests** are `verify-passes-over-a-dropped-table-that-stops-its-successors-writes`, `a-dropped-tables-lost-manifest-stops-its-successors-writes` and `TestADroppedTableIsCheckedUntilItIsErased`. The cost is the reading of those tables.

**What is left.** Those writes may be repeats, so they still fail, and the table is not erased, until the object is put back or a restore gives it up.
