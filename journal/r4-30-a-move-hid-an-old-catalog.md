# A move of the packs made an old catalog pass for the current one

**How it showed.** A tester found it. While the nodes were stopped for `pack-stores move`, the catalog came back from a snapshot of ten seconds before. The move succeeded, and the nodes served 1 of 21 acknowledged rows without a word.

**The cause.** The move checked only that the store was not older than the catalog. It then raised the catalog's epoch above all the markers and stamps that would have shown the rollback.

**The fix.** `move` and `replace` first compare the catalog with the stores, as `verify` does.

**The test** is the case `a-move-of-packs-hides-an-old-catalog`.

**The cost** is a few listings for each command.
