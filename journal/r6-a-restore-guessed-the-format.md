# A restore finished an upgrade unasked

**Who found it.** The second independent test of the core.

**How it showed.** A cluster of format 5 lost its catalog, and the store its note of the format. The restore succeeded, and the earlier release could no longer start.

**The cause.** The format may have risen since the backup, so the restore took the newest. Nothing else in the store is sure to tell.

**The fix.** With a backup of an earlier format, the restore refuses and changes nothing. The operator puts the empty note back, or accepts the rise. Without a backup it has no sign of an upgrade, and says afterwards that it has guessed.

**The test** is `a-lost-format-note-lets-a-restore-finish-the-upgrade`. **The cost** is one listing.
