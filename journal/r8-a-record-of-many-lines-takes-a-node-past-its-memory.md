# A record of many lines took a node past its memory

**Found by** the independent test of limits.

**How it showed.** A record of 900 KB had 70,000 lines for a table of 200 columns. For a consumer it became 350 MB, the node took 1.8 GiB, and the partition stopped.

**The cause.** Every line was spelled with all its nulls.

**The fix.** Lines after a record's first 256 KiB leave out nulls, nested ones too, and filled columns. So a record stays in proportion to what was sent, and ordinary ones are as they were.

**The test** is `a-record-of-many-lines-takes-a-node-past-its-memory`, which now peaks at 127 MiB and takes about a second.

**The cost.** Those lines are made one at a time, which is slower for narrow tables and was not measured.
