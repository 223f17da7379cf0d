# Another table's object passed for the one whose place it took

**How it showed.** Each object of a table was replaced in turn by a sound one of its kind, as when the wrong one is put back. Data files and packs gave errors.
But where two tables' objects had blocks of the same sizes, one table showed the other's history, and `verify` did not always notice. A unit test showed the same of a manifest.

**The cause.** The checksum of such a block is in the block, and does not say whose it is.

**The fix.** A manifest that lists another table's files is damaged. Otherwise its rows would be served, and garbage collection would delete the table's own files. It costs nothing. `TestAnotherTablesManifestIsDamage` shows it.

**The second fix.** A segment's index now lists the checksums of its blocks, and the manifest has a copy of a small index. So a block from any other object is damage, to reads and to compactions.
It costs 4 bytes a block and no request. Earlier releases skip the new fields and carry the index along as bytes, so it needs no new format, and their segments are read as before.
`TestAnotherTablesHistoryIsDamage` and `TestAnotherTablesSmallRunIsDamage` show it.

**The attack on that** found no false damage, but the same hole in two more kinds of object. Another list of removed rows passed, so reads would leave out the wrong rows and erasure would destroy them.
Another lookup index passed too, and a lookup then missed its row. Large segments had been left open, since earlier releases refuse a manifest with a new field.

**The third fix** needs no field, because those releases take any key.

| object | what shows whose it is | test |
| --- | --- | --- |
| a checkpoint's segment | The manifest keeps its index, whatever its size. | `TestAnotherTablesLargeRunIsDamage` |
| a large compacted segment | Its key has the checksum of its index. | the same, and `TestAnotherTablesLongHistoryIsDamage` |
| a block of a large run's filter | It holds one more name, which is made from that checksum. So it is checked without the index, and another passes about once in 50,000 times. | `TestAnotherTablesLargeRunIsDamage` |
| a list of removed rows | Its key has its checksum. | `TestAnotherListOfRemovedRowsIsDamage` |
| a lookup index | Each stripe has the checksum of the key, which says so by ending in `_s`. | `TestALostOrDamagedLookupIndexChangesNoAnswerAndIsMadeAgain/misplaced` |

It costs a manifest 6 bytes for every 256 names that are not yet compacted, and a stripe 4 bytes. The first look at a large run's spans now reads its index first.
Clusters of 08d015a and of 2ad277b8 were upgraded, took 18,000 named writes and a large delete, and went back and forth once more. Both builds recognized the repeats, and passed `verify`. Those runs had no lookup index.

**Still open.** Nothing records what the objects of earlier releases held, so they are read as before until they are replaced (`TestAnotherRunIsExpectedToPassForOneOfAnEarlierRelease`).
By reading, a manifest is still known only by its size, its version and its files' table, so that of a checkpoint which lost a race could pass for the winner's.
