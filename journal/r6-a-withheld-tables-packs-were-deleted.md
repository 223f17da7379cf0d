# Nodes deleted the packs that a withheld table needed

**Found by** a review of the manual against the promises.

**How it showed.** A replay withheld a table, and the nodes ran on for some minutes. A restore then lacked the packs with its last acknowledged writes.

**The cause.** No record refers to those packs yet, so they were garbage.

**The fix.** Garbage collection reads the replay's note, and keeps the packs in it for two periods of erasure, as it does any damaged pack.

**The tests.** The case `nodes-delete-the-packs-of-a-withheld-table`.
