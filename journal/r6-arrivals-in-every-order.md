# Some orders of moves and renames still made a group skip its rows

**Found by** the independent tests of clients and of the record. A group got `OFFSET_OUT_OF_RANGE` and skipped all unread rows of a table with retention. Its topic had led to no table for a moment, had moved away and back, or had been deleted and defined again.

**The cause.** Moves and renames each listed the orders in which they mark [an arrival](r6-an-arrival-left-no-mark.md), and the lists had gaps.

**The fix** turns that round. Every move or new name is an arrival, unless the same table goes on at the same offsets, or there can be no consumer: the name has had no table, and no topic has been defined for it.
A topic that comes to a name without a table notes the end of that name's last one. A deleted topic keeps its arrival with its shift.

To mark every change would be simpler still. But a plain rename or undrop would then take each partition's start back to 0, so that was not built.

**The tests.** `TestNoOrderOfMovesAndRenamesMakesAConsumerSkipRecords` plays every order of five moves, deletions, creations, renames, drops, undrops and writes. The old code fails in 1,078 of its paths. One run with eight steps, which reached 2.7 million states, passed too.
The cases are `a-consumer-skips-a-table-that-comes-to-its-topic-later`, `a-consumer-skips-a-table-that-is-renamed-under-its-moved-topic`, `a-topic-that-is-defined-again-forgets-its-arrival` and `a-topic-that-moves-back-makes-its-group-skip-rows`.

**The cost.** A rename to a name that is new reads the topics. A move may take two more reads of the catalog.

**What the test leaves out.** Its steps come one after another, and rows come only through the topic. By reading, no mark is made if a whole move falls between the plan and the commit of a rename to a new name.
