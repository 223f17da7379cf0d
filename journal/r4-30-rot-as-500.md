# The bundled store reported rot as a passing fault

**How it showed.** One flipped bit in an index failed a table's writes or lookups for good, though the index can be rebuilt, and `verify` gave up at the first rotten object.

**The cause.** Damage was answered with `InternalError`, or with a broken connection once the answer had begun. Nodes took both for faults that pass.

**The fix and its cost.** Damage has the code `ObjectDamaged`, as have a missing, short or unreadable file. After a broken answer the store checks that object's next reads before it sends anything,
so the client's retry gets the code. Only reads of such an object cost more.

**The tests.** `TestDamageOnTheDiskReachesTheClientAsDamage`, and the cases `rot-in-the-bundled-store-is-never-repaired`, `rot-in-a-lookup-index-fails-lookups` and `verify-stops-at-the-first-rotten-object`.
