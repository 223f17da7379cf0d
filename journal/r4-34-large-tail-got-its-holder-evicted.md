# A tail of few but large versions got healthy nodes evicted

**How it showed.** `TestAStuckTableIsBoundedAndTakesNoOtherDown/many_writes` failed now and then under the race detector: two nodes were evicted as unable to commit, and another table's writers got 503.
With six copies side by side, all six failed. `08d015a` failed one of four.

**The cause.** A load that takes over about 2 s makes its node look stuck, so long tails are loaded apart and not timed. But a tail counted as long only if it had more versions than a page.
This one has half as many, with 256 writes each, and decoding them took too long.

**The fix and its cost.** A tail of over 4 MiB counts as long too (`catalog.isLong`). Its first load is wasted, so a new holder fetches it twice. Six copies side by side then got through that phase without a 503.

**The tests.** That one, and `TestATailIsLongByItsBytesToo`.

**The attack.** One load fetches up to 60 tails, and nothing bounded their sum. With 58 tails of just under 4 MiB it took 2 s, but no node was evicted.
With 30 full tails, on an overloaded machine, the view changed four times after a start, most writes got 503, and one waited 18 s. The cluster recovered by itself.

**The second fix.** The tables of a timed load now share one page of records and 4 MiB of decoding, so it is no larger than one table's could be. The others are loaded apart, at most eight at a time in a group.
The tests are `TestTheTailsOfOneTimedLoadAreBoundedTogether` and `TestOnlySoManyLongTailsAreLoadedAtOnce`.
In one run each with 30 tails of 600 versions of 256 writes, on a busy machine, a third of the writes got 503 and the view changed before the fix. After it all landed, the slowest in 10.5 s, and the view stayed.

**Its cost.** In a load of 60 tables, a tail of over 33 versions now goes apart. So a handover can take up to eight more round trips to the catalog for such tables, and one of them waits if eight longer tails are being loaded.

A second attack read the first fix and the decoding of a tail's pages side by side (`catalog.decodeRecords`), for shared state, gaps and damaged records. It found nothing new.
