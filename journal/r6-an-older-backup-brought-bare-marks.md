# An older backup brought marks without their names

**Who found it.** An independent test of the operator's tools.

**How it showed.** After `restore FILE --overwrite` with a backup from before an earlier restore, 10 of 200 tables that were never renamed asked for a generation.

**The cause.** The restore took the older backup's marks, but [the filters of their names](r6-a-backup-lost-the-names-of-marks.md) only from the newest source.

**The fix.** A mark comes with its filter.

**The test** is `an-older-backup-brings-marks-without-their-names`. It costs nothing.
