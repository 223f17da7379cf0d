# A restore asks for `--accept-loss` without cause

**Open, and no safe fix is known.** After a crash in the middle of a write or a delete, `restore` asks for `--accept-loss` although it keeps all that was acknowledged. `TestAWriteThatNeverLandedIsExpectedToLookLikeALoss` shows it.

**Why it can't be known.** A write stores its pack, is swapped in, has its version logged in the store, and is then acknowledged. Take two histories in which all nodes die and the catalog is lost.
In one, they die before the swap. In the other, they die just after the acknowledgment, and the store loses the last part of the log. Both leave the same backup and the same objects, and only the second has lost a write.
A restore must treat them alike. The same holds for a delete and its marker, and for a backup that was taken after the crash, since nothing shows that the nodes were dead and not paused.

**What was weighed.**

- **Trusting the end of the log** would make the second history a silent loss. So it would for writes that were acknowledged while the store was too full for the log.
- **A second object before each acknowledgment** costs every write a PUT. It only moves the question to a store that has lost two objects, as one does that comes back from a snapshot.

The flag costs an operator one more command, and with it the restore keeps everything that it can. What the needless new generation costs clients is [now less](r4-30-generations-across-a-restore.md).
