# Another table's object passed for the one whose place it took

**How it showed.** Each object of a table was replaced in turn by a sound one of its kind, as when the wrong one is put back. Data files and packs gave errors.
But where two tables' objects had blocks of the same sizes, one table showed the other's history, and `verify` did not always notice. A unit test showed the same of a manifest.

**The cause.** The checksum of such a block is in the block, and does not say whose it is.

**The fix.** A manifest that lists another table's files is damaged. Otherwise its rows would be served, and garbage collection would delete the table's own files. It costs nothing. `TestAnotherTablesManifestIsDamage` shows it.

**Still open.** Blocks of the history and of the dedup index name no object, so to tell them apart takes a new format, with their checksums in the manifest. That was not tried.
`TestAnotherTablesHistoryIsExpectedToPassForTheLostOne` shows it.
