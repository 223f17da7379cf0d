# Spark overwrote a column called `__row_operation`

**How it showed.** Found by a tester. After Spark's UPDATE of another column, the row had 4 in this one, where it had had 70. A MERGE stored 3 or 4. The name's case does not matter.

**The cause.** Spark notes what it does to each row in a column of that name, and takes that column for the table's when it writes the row. The name was not reserved.

**The fix.** The name is reserved, for new and renamed columns at every door. For a table that has it already, a node refuses any data file of Spark's that has a column of that name.
It goes by the file, because Spark may have loaded the table before the column was renamed.

**Twins.** Iceberg's `_file`, `_pos` and the like were reserved already. Spark's and DuckDB's UPDATE and DELETE were tried on 15 other names, such as `file_path`, `pos`, `rowid` and `_metadata`, and Spark's MERGE on the seven that Spark itself uses.
None gave a wrong value. Spark fails by itself for a MERGE beside `__row_from_source` or `__row_from_target`, and for an UPDATE or MERGE beside `__original_row_id__pos` or `__original_row_id__file`. Those names stay free.

**The tests.** The case `spark-spoils-a-column-called-row-operation`, and `TestSparksFileIsRefusedForTheNameThatItGivesAColumn`.

**The cost.** Spark's INSERT into such a table is refused too, since a MERGE that only inserted may look the same. Its DELETE, other engines and HTTP writes work.
A repeat of the `PUT` that created such a table now gets 400. Values that were overwritten earlier are not found.

Another tester showed the same with a dotless i in that name, which Java takes for a plain one. Reserved names are now compared as Java does (`TestReservedNamesAreComparedAsJavaDoes`).
