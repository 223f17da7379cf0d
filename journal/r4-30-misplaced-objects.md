# Another table's object passed for the one whose place it took

**How it showed.** Each object of a table was replaced in turn by a sound one of its kind, as when the wrong one is put back. Data files and packs gave errors.
But where two tables' objects had blocks of the same sizes, one table showed the other's history, and `verify` did not always notice. A unit test showed the same of a manifest.

**The cause.** The checksum of such a block is in the block, and does not say whose it is.

**The fix.** A manifest that lists another table's files is damaged. Otherwise its rows would be served, and garbage collection would delete the table's own files. It costs nothing. `TestAnotherTablesManifestIsDamage` shows it.

**The second fix.** A segment's index now lists the checksums of its blocks, and the manifest has a copy of a small index. So a block from any other object is damage, to reads and to compactions.
It costs 4 bytes a block and no request. Earlier releases skip the new fields and carry the index along as bytes, so it needs no new format, and their segments are read as before.
`TestAnotherTablesHistoryIsDamage` and `TestAnotherTablesSmallRunIsDamage` show it.

**Still open.** That does not reach a segment whose index is only in the object: a run of over about 1,300 names, or a history segment whose index is over 4 KiB. Nor does it reach those of earlier releases.
For the large ones the manifest needs a field of its own, and earlier releases refuse a segment with a field that they do not know. That takes a new cluster format, which was not tried.
`TestAnotherTablesLargeRunIsExpectedToPassForTheLostOne` shows it.
