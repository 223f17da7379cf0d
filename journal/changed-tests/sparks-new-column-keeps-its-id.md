# Spark's new column keeps its id

`test_alter_table_lands_beside_a_new_column` demanded that Spark's `ADD COLUMN` lands after another new column. That [put values into the wrong column](../r6-overtaken-alterations.md).

For Spark it now demands the 409, as `143dcc3b` gave. It also demands that a rename lands beside a new column, and a new column beside a drop. Its last check, and DuckDB's steps, are the same.

Checked: a second reader found the old demand wrong, and the values checked as strictly. It now demands a conflict that breaks promise 5, so it must change again when that is fixed.
