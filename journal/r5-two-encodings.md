# Two encodings of one record looked like a fork

**What was seen.** One run of `FAULTS=upgrade mixed-history-replays` lost its catalog two seconds after a replay. The restore refused, since one table's version log had a hole.
With `--accept-loss` it left out 84 acknowledged versions. The store had lost nothing.

**The cause.** [Records by column](r5-catalog-load.md) gave a record two stored forms. The version log copies the catalog's, and a saved tail, which follows every replay, has the plain one.
A restore took two copies that differed in their bytes for a fork, and trusted neither. That run's store is gone, so the link to it is by reading: the first lost version followed a stall, and so had many writes.
`TestTwoEncodingsOfOneRecordAreNoFork` shows the fault itself. On real processes, `TestGroupsAreRaisedUnderLoadBesideAKillAPauseAndALostCatalog` failed with such holes
in 10 runs of 12 on a build from before the fix, and in none of 12 after it. No release has the fault.

| option | verdict |
| --- | --- |
| Save tails in the catalog's form. | It would rely on zstd giving the same bytes in every release. |
| **Compare what the copies mean.** | Chosen. It costs two encodings, and only where the bytes differ. |

**A wrong guess** was that the replay before it had passed an anchor by. The versions' ticket was that of a restore.
