# A full store acknowledged versions without their log

**How it showed.** A store became so full that it took only empty objects. A write whose pack was stored already, a delete or a drop was then acknowledged, and was lost with the catalog.

**The cause.** Three places did without [the version log](r4-30-lost-catalog-costs-the-last-writes.md) on a full store, so that it could still be emptied. A stamp was stored without its part, a gap was excused,
and garbage collection deleted the log of a tail that it had no room to save.

**The fix.** No version is acknowledged without its log, whatever the reason. Emptying a store does not need that: a drop lands whether or not it is acknowledged, and erasure waits for no stamp.

- An empty stamp now says in its name that it lacks the log. It still serves reads, revocations and the other changes that are no versions. A version that has only such a stamp gets 504 at once, and so does its repeat, until there is room.
- A gap is never excused, so the catalog no longer notes that the store is full.
- If a tail cannot be saved, garbage collection takes only the packs from before that tail's first version.

**The cost.** On such a store a drop takes effect but gets 504, and so does an alteration of a table that does not exist while any version lacks its log. The bundled store keeps a reserve for the log, and gets there only below 96 MiB.
A store that takes nothing keeps the packs since its oldest tail began. If it has no other garbage, it needs more room or an erased table. Format 4: `_unlogged` in a stamp's name, which earlier builds take for a plain stamp.

**The tests.** The case `a-full-store-acknowledges-without-the-log`, `TestAStampWithoutTheLogServesReadsAndAcknowledgesNoVersion`, `TestAStampThatAFullStoreGetsWithoutTheLogSaysSo`,
`TestAFullStoreExcusesNoGapAndGetsItFilledLater` and `TestAFullStoreKeepsTheLogOfATailThatItCannotSave`. The earlier cases of full stores hold unchanged.

**What is left.** A table's creation is no version. On a full store its note has only the name, so a restore names that empty table and leaves it out (`TestALostCatalogIsExpectedToUndoOtherChangesThatAreNoVersions`).

**An attack** found nothing. By reading, a waiter that only an unlogged stamp covers asks again at a tick with no request in flight, and is answered within 10 s at worst. On the bundled store with 200 MiB free, drops, deletes and rules
from the command (and so the Go client) and from Python were acknowledged, and their files went. With 60 MiB, drops ended in an unknown outcome and were erased, and deletes and new rules were refused, since their notes are not empty.
Both nodes acknowledged writes within a second of getting room, and a restore after a lost catalog then gave the same tables. The tests of the stamp and of garbage collection fail with their fixes taken out.
