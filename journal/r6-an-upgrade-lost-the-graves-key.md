# A secret that changed during an upgrade let a restore forget removed keys

**Who found it.** The third independent test of keyed tables.

**The cause.** A node of the earlier release made a snapshot of the settings log, which lacked the sealed key of the graves. No node logged it again, so a restore took the new secret's key without a word.

**The fix.** A node that sees the cluster reach format 6 logs the sealed key again.

**The test** is `a-secret-changed-during-an-upgrade-lets-a-restore-forget-removed-keys`. It showed the fault in four of five runs.

**What it costs.** One entry in the settings log for each node, once.

**What is left.** If all nodes stop at the moment of `finish-upgrade`, the log lacks the key until its next snapshot.
