# Copies of packs are checked, and logs note their ends

- `TestADamagedPackKeepsNoOtherFromBeingSecured` watched the PUTs of `replay.Secure`, which now leaves them to the pack stores. It demands the same of its calls to those.
- `TestATornTailIsDropped` demanded that one flipped bit in an object's bytes cut the log off, which was the bug. It now flips two, as it did in headers. `TestAFlippedBitInTheLastBatchsBlocksSpoilsOnlyThatObject` has the single bit.
- `TestARestoreCountsTheEpochsSinceItsBackupUntilTheyMayHaveBeenShorter` deleted a part of the settings log to stand for a change that was never logged. It now deletes the note of that part too. Its demands are the same.
