# The twins excuse only an attempt that may have landed

`TestNoAnswerToADepotDependsOnAnothersRows` [excused a `duplicate`](r7-the-twins-retry-and-the-trap.md) in a twin after any retry. But an attempt that gets 429 or 503 never lands.
It now does so only after no answer, or after a bundle of which a part was refused, since its other parts have landed. Its first form excused nothing, which was wrong: a write whose answer was lost is rightly a duplicate.

Its `drop-column` now says `--keep-copies`, which a table with a rescue column needs. That is only its set-up.

A second reading found it stricter than before.
