# Load shifted a partitioned file's fields

**Who found it.** The independent test of the fixes to load and tokens. Files without a header landed one column too far once the table had gained a column.

**The cause.** Their width alone decided that they lacked the directory's column.

**The fix.** `load` stops if the field in that column's place has the directory's value in the file's first rows.

**The tests.** `load-shifts-a-partitioned-files-fields-after-a-column-is-added`.

**What it costs, and what is left.** Such a file needs a header or `--partition-columns=false`.
