# A node that slept through a restore went on with its old memory

**How it showed.** The node finished a checkpoint of the abandoned history, which replaced ten acknowledged writes. Another filled a new column with the values of a lost one.

**The cause.** Nothing told a process that a restore had happened. It joined again with its copies of tables' columns and its running jobs.

**The fix.** Each restore first writes a new value under one key of the catalog. Every transaction of a node compares that key with what the node read when it started. If it differs, the node drops all its parts and starts afresh in the same process. A later restore prefers the history that went on after the last restore to a longer one from before it.

It costs one comparison in each transaction. The last release ignores the key, so its nodes are not protected.

**The tests.** `TestANodeThatSleptThroughARestoreCanNeitherReadNorWrite`, `TestANodeThatSleptThroughARestoreStartsAfresh`, `TestAnAbandonedHistoryNeverReplacesAShorterOneThatCameAfterIt`, and the two cases `node-that-slept-through-a-restore-…`.

**The attack.** A reading of the code found that such a node could still delete garbage which a repair had taken back into use. A repair now [writes those files anew](r4-30-restore-gave-up-sound-rows.md).
