# A restore dropped the tokens of a shrunk array

**Who found it.** The independent test of the fix that shrinks arrays of tokens. It took a backup from before that, and a lost secret.

**The cause.** From a snapshot that it can't verify, a restore takes only removals, and a changed value counted as one. An array's record used never to change.

**The fix.** Such a record stays as the backup has it. The tokens that it had lost are expired, or have tombstones.

**The test** is `a-restore-with-a-new-secret-drops-a-shrunk-array`.

**What it costs.** The array has to shrink again.
