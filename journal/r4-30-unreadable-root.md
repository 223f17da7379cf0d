# One unreadable root failed the list of tables and every backup

**How it showed.** After one bit of one table's root had flipped in the catalog, `GET /v1/tables` got 503 and `backup` saved nothing.

**The cause.** Reads of many tables gave up at the first that could not be decoded.

**The fix.** They return the others, with an error that names the unreadable ones. The list, `backup`, `verify` and checkpoints go on and name them. Garbage collection still stops for all tables, since it cannot know which packs that one needs, until a restore has brought it back from a backup or its last checkpoint. It costs nothing.

**The tests.** `TestAnUnreadableRootCostsOnlyItsTable`, and the case `one-unreadable-root-fails-every-table`.
