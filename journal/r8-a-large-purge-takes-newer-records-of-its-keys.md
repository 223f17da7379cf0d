# A large purge took newer records of its keys

**Found by** the test of each new mechanism against each older operation. After DeleteRecords of 4.1 million keys, the table lacked 372 of 373 records that were acknowledged above the offset.

**Cause.** The set in which a removal watches its keys for new writes dropped all beyond four million, in silence. Expiry cut its rows at that number, and the purge did not. So the tombstones of the other keys took their new rows.

**Fix.** Both go [in steps](r8-one-path-for-removals.md), and a step is by construction the rows whose keys were noted. An update's set of successors keeps its bound, which can only add needless tombstones before the new rows.

**Tests.** `a-large-purge-takes-newer-records-of-its-keys`, `TestARemovalIsCutWhereItsKeysEndAndNoKeyIsDropped`.
