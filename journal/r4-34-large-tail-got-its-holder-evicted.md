# A tail of few but large versions got healthy nodes evicted

**How it showed.** `TestAStuckTableIsBoundedAndTakesNoOtherDown/many_writes` failed now and then under the race detector: two nodes were evicted as unable to commit, and another table's writers got 503.
With six copies side by side, all six failed. `08d015a` failed one of four.

**The cause.** A load that takes over about 2 s makes its node look stuck, so long tails are loaded apart and not timed. But a tail counted as long only if it had more versions than a page.
This one has half as many, with 256 writes each, and decoding them took too long.

**The fix and its cost.** A tail of over 4 MiB counts as long too (`catalog.isLong`). Its first load is wasted, so a new holder fetches it twice. Six copies side by side then got through that phase without a 503.

**The tests.** That one, and `TestATailIsLongByItsBytesToo`.

**The attack, and what is left.** One load fetches up to 60 tails, and nothing bounds their sum. With 58 tails of just under 4 MiB it took 2 s, but no node was evicted.
With 30 full tails, on an overloaded machine, the view changed four times after a start, most writes got 503, and one waited 18 s. The cluster recovered by itself.
A fix must bound the bytes that are asked for, and the loads of long tails that run at once. That changes every handover, and was not tried. `TestManyLargeTailsAreExpectedToComeInOneTimedLoad` shows the unbounded sum, though not the eviction.

At a load average near 200, `TestAStuckTableIsBoundedAndTakesNoOtherDown` once saw a change of holder let 7 writes into the full table. They landed rightly, and a tail has a quarter more room for such writes.
Nodes stop refusing if the new holder fails to load the table, or if nobody has announced the backlog for 3 s. Which of the two it was is not known, and no test shows it at will. It was seen once more, with 9 writes.

A second attack read this fix and the decoding of a tail's pages side by side (`catalog.decodeRecords`), for shared state, gaps and damaged records. It found nothing new.
