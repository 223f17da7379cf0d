# A client took an earlier call's landing for its own, and lost a write

**How it showed.** A table was dropped and created again, and a producer started again at 1 with the same rows, through the same client. One answer was lost.
The call's outcome was unknown, its repeat was told "duplicate", and the new table stayed empty.

**The cause.** The client had kept the old table's generation, and put it into the error. The repeat trusted it, and the old table knew that name and body from the first run.

**The fix.** Before each write whose name the caller chose, both clients ask for the generation anew. So that table had the name during the call, and a duplicate there is a true one.
A kept generation serves only the names that a client makes up, which no earlier call can have used.

A first fix cost no request: a client kept the newest version in its receipts, and took a landing up to there for an earlier call's. But another client's later landing could not be told from its own, so it was replaced.

**The cost.** One more round trip, with a read of the catalog, for each write with a `Key`, a `Producer` or a `Series`, and for each piece of a load or a large frame.
The question is a read, so after a recent write it also [waits for a stamp](r4-30-readers-saw-unstamped-versions.md), which on a quiet cluster is one more PUT. [A lone writer's wait nearly doubles](r4-35-costs.md).
Beside a frozen node the slowest named write took 10.1 s, with a token that may only append.

**The tests.** `TestAProducerThatStartsAgainLosesNoRowsToALostAnswer`, `TestARepeatWithAKeptGenerationIsFoundInTheFormerTable`, `TestAWriteIsNewAlthoughAnotherClientMadeTheSameInTheFormerTable`, and their twins in python/tests/test_repeats.py.
