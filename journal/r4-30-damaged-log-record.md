# One damaged record kept the bundled store from starting

**How it showed.** One flipped bit in the header of any record of the log, even that of an object which had long been deleted, ended the store at each start. Nothing could get the rest out.

**The cause.** A header says where the next record begins and which key it changes, so recovery trusted nothing after it.

**The fix.** The header's CRC is enough to find and correct one flipped bit, which recovery and reclaiming now do. With more damage the store still refuses, and points to `store --accept-loss`.
That sets the bytes aside up to the next sound header, and puts records that change nothing in their place. A lost put is then a missing object, which `verify` names. A lost delete brings back garbage, which is collected again.
Nodes overwrite only `load`'s notes, whose older contents have been zeroed and [read as damaged](r4-32-attack-on-the-notes.md). It costs nothing while the log is sound, and no format changes.

**The tests.** `TestAFlippedBitInAHeaderCostsNothing` and `TestDamagedRecordsAreGivenUpOnlyOnRequestAndCostNoOthers`.
