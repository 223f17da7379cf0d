# One unreadable root failed the list of tables and every backup

**How it showed.** After one bit of one table's root had flipped in the catalog, `GET /v1/tables` got 503 and `backup` saved nothing.

**The cause.** Reads of many tables gave up at the first that could not be decoded.

**The fix.** They return the others, with an error that names the unreadable ones. The list, `backup`, `verify` and checkpoints go on and name them. Garbage collection spares that table's objects, and the packs that its version records name, and goes on with all else. It costs nothing.
If a version record is damaged too, it cannot know which packs the table needs, and keeps all packs until a restore has brought the table back.

**The tests.** `TestAnUnreadableRootCostsOnlyItsTable`, `TestAnUnreadableTableKeepsItsObjectsAndNoOtherGarbage`, `TestRecordsStandInForATailOnlyIfTheRootAloneIsDamaged`, and the case `one-unreadable-root-fails-every-table`.
