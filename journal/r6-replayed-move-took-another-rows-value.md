# A replayed update of a key took another row's large value

**Found by** the second independent test of the doors, with real Debezium.

**How it showed.** Key 1 moved to 2, and a new row took 1. When Connect sent those events again 20,000 versions later, row 2 got the new row's value.

**The cause.** The move's first delete was no longer looked for, so the repeated one counted.

**The fix.** An event that repeats its key's row takes its values from that row, and one that precedes the key's last event is ignored.
A delete never gives a move a row that is later than itself. If it has taken no row, the whole history is searched for an earlier one, and failing that the creation is a reject.

**The cost.** One more read of the catalog for each batch with a placeholder, and one of recent removals if such a key has no row.

**The tests.** `TestAMoveTakesNoValueFromALaterRowOfItsOldKey`, `TestAReplayFromAnyPlaceLeavesEachLargeValueWithItsRow`, and the case `real-debezium-replayed-key-update-takes-another-rows-large-value`.
