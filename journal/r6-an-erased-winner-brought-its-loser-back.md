# An erased row brought back the row that it had beaten

**Who found it.** The independent test of keyed tables. With `partial=true`, or on resuming, an earlier version gave a row that no version had shown. Other versions got 410 even with `partial=true`.

**The cause.** A round of erasure can take a delete's rows one period before those of the settlement that follows it. A read then plays the key's changes without the winner. The refusal guarded only the versions after the delete, and went on when the danger had passed.

**The fix.** Every row that an erased row has beaten goes with the next settlements, up to the one that covers it. A partial read of a version that has lost rows leaves those out, and any other read gets 410 if there are some. Once they are erased too, nothing is refused.

**What else was tried.** Nothing was built. To erase each delete together with its settlement fails on paper: under steady deletes there is always one between a settlement's search and its landing, so no round could end anywhere.

**The tests** are `partial-read-shows-a-row-that-had-lost`, `partial-read-of-a-keyed-table-is-refused` and `TestAnErasedWinnerBringsNoBeatenRowBack`.

**What it costs.** For one period, a partial read of the versions around the last erased delete may lack rows that were replaced moments later. A read of an archived version looks at more of the history once the table has had an erasure.
