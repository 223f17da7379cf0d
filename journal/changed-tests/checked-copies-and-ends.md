# Copies of packs are checked, and logs note their ends

- `TestADamagedPackKeepsNoOtherFromBeingSecured` watched the PUTs of `replay.Secure`, which now leaves them to the pack stores. It demands the same of its calls to those.
- `TestATornTailIsDropped` demanded that one flipped bit in an object's bytes cut the log off, which was the bug. It now flips two, as it did in headers. `TestAFlippedBitInTheLastBatchsBlocksSpoilsOnlyThatObject` has the single bit.
- `TestARestoreCountsTheEpochsSinceItsBackupUntilTheyMayHaveBeenShorter` deleted a part of the settings log to stand for a change that was never logged. It now deletes the note of that part too. Its demands are the same.
- `a-restore-brings-back-an-older-row-of-a-deleted-key` and `a-restore-forgets-removed-keys-and-does-not-say-so` were content if the restore spoke of keys. They now demand that no key comes back.
- The control in `_known_format4.py` expects format 6 after `finish-upgrade`.
