# An erased update was blamed for rows that a delete had taken

**How it showed.** In [check 4](r4-35-checks.md), an engine's delete got 409 although none of its rows had been updated (P7).

**The cause.** If some of a delete's rows have gone, the node asks whether an update took them. A large update's ids are not in its record, and go when it is erased. `Scanner.Replaced` then assumed that it had.

**The fix.** No row is in two removals. So an erased update is blamed only if some row is named neither by the record of a small delete or expiry, nor by the lists of those that are not yet erased.

**The cost.** The history that was already being read is now read to its end before such a refusal.

**The tests.** `TestAnErasedUpdateIsBlamedOnlyForRowsThatNoOtherRemovalNames`, which also has six histories that must still conflict, and the case `engine-delete-after-a-large-update-is-erased-gets-a-conflict`. Seed 44006 was not played again.

**Still open.** If a large delete or expiry took the row and is erased too, nothing says which of the two it was, and the node refuses. `TestAnErasedUpdateIsExpectedToBeBlamedForTheRowsOfALargeErasedDelete` shows it.
Passing over the updates from before the engine's view would narrow that. It was not done, because a commit that was tried again may name a later view than its statement read, and a wrong guess would leave a row that should have gone.
Nor would it help with an update after the view. Keeping a large update's ids for as long as a view lasts would end it, since ids are no values. That needs a new list in the manifest, and has not been tried.

**The attack** read it against all that sets `Erased` or trims the history, and found that [a lost write could hide an update](r4-35-lost-write-hid-an-update.md).
