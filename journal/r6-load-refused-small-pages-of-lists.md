# `load` refused sound Parquet with small pages of lists

**Who found it.** The independent test of the doors. 14 of 40 files from pyarrow, with lists in tiny data pages of version 2, failed with "unexpected EOF".

**The cause, by reading.** `load` hides pages without values from Arrow's library, and moves the rest of the chunk up. In pages of version 2 the library counts rows, and compares that with the chunk's values.
So in a column of lists it looks for another page after the last, and met the bytes that follow the chunk.

**The fix.** The chunk ends as much sooner as it has moved up.

**The test** is `load-refuses-parquet-with-small-pages-of-lists`, which also compares the rows.

**What it costs.** Nothing.
