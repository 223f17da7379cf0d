# A file without a header filled its partition's column

**Who found it.** The independent test of files. Spark's partitioned CSV landed one column too far to the left.

**The cause.** The fields got all the table's columns in order.

**The fix.** The directories' columns are left out if the file is that much narrower. Any other narrow file must agree with its directory.

**The tests.** `load-without-a-header-fills-the-partitions-column`.

**What it costs, and what is left.** A file as wide as the table is taken to have the column itself.
