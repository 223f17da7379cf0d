# A deleted key came back with an older row after a restore

**Found by** the independent test of the operator's tools.

**How it showed.** A key was written, replaced and deleted, and the list of replaced rows was lost. After the restore the key had its first value.

**The cause.** The table is settled anew, and that contest no longer knew of the deleted row.

**The fix.** The restore lists each delete of the history under its own version again, and puts it back into `Settlement.Removals`. It names the loss for deletes whose ids are gone.

**The tests.** The case `a-restore-brings-back-an-older-row-of-a-deleted-key`.
