# The last release's full store refused checkpoints after a delete

**Who found it.** The independent test of the fixes for a full store, with new nodes beside a store that had not been upgraded.

**The cause.** That store does not let the new copy of removed ids use its reserve, and the checkpoint failed with the copy.

**The fix.** A checkpoint goes on without the copy if the store is full.

**The test** is `a-full-store-of-the-last-release-refuses-checkpoints-after-a-delete`.

**What it costs.** Until the next checkpoint, that manifest is the only record of its small deletes, as it was in the last release.
