# A busy damaged table kept a mirror from any cut

**Found by** the test of the fix that makes a cut one moment. One table had lost a data file and went on taking writes. Over a slow link no table was copied any more.

**The cause.** A missing object counted as damage only if the table had the same manifest after the round. A busy table never had.

**The fix.** It also counts if the table's new manifest still lists that object.

**The test** is `a-busy-damaged-table-keeps-a-mirror-from-any-cut`. The cost is one read of a manifest for each such table and round.
