# A delete with `!=` removed rows that had a null

**How it showed.** A column `note` was added to a table of 1,000 rows. PyIceberg's `delete("note != 'keep'")` then removed all of them.
Spark's `DELETE … WHERE v != 7` did the same, and both also took the nulls of a file whose other values were all unequal to the constant.

**The cause.** Both engines drop a file unread if its statistics show that every row matches, and for that they count a null as unequal.
In a file that they read, they spare it. We choose the files and write their statistics, so the result depended on loads and on compaction.

**The fix.** In a manifest, a column that has nulls in a file gets no bounds, and one that has only nulls gets no count of values. The counts of nulls stay.
It costs speed: an engine can no longer skip a whole file by a column that has a null in it, and opens its footer to skip row groups instead.
Bounds cannot be kept for reads alone, since the test that skips a file for `=` is the one that drops it for `!=`. No format changes.

**The tests.** `TestStatisticsNeverShowThatANullIsUnequal`, `test_a_delete_spares_nulls_whatever_file_they_are_in` with three engines,
and the case `pyiceberg-delete-removes-rows-with-nulls`.
