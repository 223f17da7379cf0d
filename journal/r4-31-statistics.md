# A delete with `!=` removed rows that had a null

**How it showed.** A column `note` was added to a table of 1,000 rows. PyIceberg's `delete("note != 'keep'")` then removed all of them.
Spark's `DELETE … WHERE v != 7` did the same, and both also took the nulls of a file whose other values were all unequal to the constant.

**The cause.** Both engines drop a file unread if its statistics show that every row matches, and for that they count a null as unequal.
In a file that they read, they spare it. We choose the files and write their statistics, so the result depended on loads and on compaction.

**The fix.** Engines that write get manifests of their own, in which a column that has nulls in a file has neither bounds nor a count of values.
One manifest cannot serve both, since the test that skips a file for `=` is the one that drops it for `!=`. We first left the bounds out for everyone,
but PyIceberg then opened files from before a decimal was widened, and failed on constants that do not fit them.

It costs two more PUTs for each snapshot whose files have nulls, and writers can no longer skip a whole file by such a column. The second list is new in format 4.
Before that, everyone gets the statistics for writers.

**The tests.** `TestStatisticsNeverShowThatANullIsUnequal`, `TestWritersNeverGetTheStatisticsOfReaders`, `test_a_delete_spares_nulls_whatever_file_they_are_in` with three engines,
and the case `pyiceberg-delete-removes-rows-with-nulls`.

**The attack.** Three engines read and deleted by eight conditions, in tables with an added and then widened column, files on both sides of each change, and position deletes. No delete took a null or missed a row.
PyIceberg's `NOT IN` also reads nulls, in any file.
