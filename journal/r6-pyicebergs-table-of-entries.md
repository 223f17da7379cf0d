# PyIceberg could not list a table's entries

**Found by** the independent test of the doors.

**How it showed.** `inspect.entries()` raised `TypeError` on any table with rows.

**The cause.** Manifests had a null for `column_sizes`. The specification allows that, but PyIceberg does not expect it there.

**The fix.** They have an empty map. Manifests that were stored earlier keep their null until they are replaced.

**The test.** The case `pyiceberg-cannot-list-a-tables-entries`.
