# The upgrade history chooses its isolation again

With `FAULTS=upgrade` and seed 20101, PyIceberg refused one of its own deletes in `mixed-history-replays`, since matching rows had arrived meanwhile.
The history chooses snapshot isolation, under which that is a bug. But it chose on nodes of `52f489f5`, which do not keep that property, so the upgraded table was rightly `serializable`.

It now takes the changelog's step, and chooses again on the first upgraded node. The judge is unchanged and excuses nothing more. No fault, limit or seed has changed.

Checked by someone who did not write the change: as strict.
