# A replay skips repeats

`TestAReplayStopsAtTheFirstConvoyThatCannotHaveBeenForeseen` demanded that a replay stops at a convoy with a repeat, a repeat within it, or a stream's write out of order.
Holders now foresee such convoys, so [a replay must go on](../r5-skipping-repeats.md), or it would lose acknowledged writes.

The three cases have moved to `TestAHolderAndAReplaySkipTheSameWrites`. It demands the exact attempts of every version, of both the replay and the holder, so the repeat and the early write still must not land.
The other six cases are unchanged.

The simulator's `go-back` now runs the replay before the model forgets the versions, and lands its result after that, with the same checks. The model's manifests are views of a table's versions,
so a replayed checkpoint used to lack names that a stored manifest has. A repeat then seemed new, and landed twice.

Checked by someone who did not write the change, by reading it: the three cases are now stricter, and `go-back` keeps every check.
