# A foreign store is asked once more

`TestNoStoreIsTrustedWithUploadsOrDeletesWithoutTheRequiredObject` and `TestAnAbsenceCountsOnlyFromAStoreWithTheRequiredObject` count requests exactly.
On a foreign store an upload now takes three and not two, and a read of a missing object one more, for [this reason](../r7-checking-a-foreign-store.md#a-moment-on-an-old-copy).
The counts are still exact, those of the bundled store are the same, and nothing else has changed.

A second reader found both counts still exact, and the rest unchanged.
