# Versions are whole or refused, and every expiry is recoverable

**These demanded 200 with the rows that erasure had left of a version.** They now demand the same rows with `partial=true`.

- `TestRemovedRowsGoAndNoOthers`, `TestErasureLeavesNoValueAnywhere` and the model-based test also demand the 410 without it. The first now makes every other expiry recoverable, with the same seeds and draws.
- `TestWhatUpdatesReplaceOrBringTooOldIsErased`, `rows_at` in `test_deletes.py`, `read-resumes-past-rows-after-erasure` and `holds-commits-across-retention-erasure-and-renames` only add the parameter.
- The mixed history's judge excused missing rows in an earlier version once they could have been erased, and expired ones at once. It now excuses none in a node's answer, and gives expired rows a period too.
  It accepts a 410 for a version if a later removal may have been erased.

**These relied on expired rows leaving at the next checkpoint.**

- `TestRowsFromBeforeAndAfterARuleExpireApart` demanded that only the older row was kept. As `TestRowsFromBeforeAndAfterARuleStayInEarlierVersions` it demands both.
- `TestAFollowerThatComesBackGetsEveryRowOrIsRefused` demanded 410 for a resumed follower or read after the checkpoint. It now demands every row then, and the same 410s after erasure, for which it has a deadline of 400 epochs.
- `TestATableAtSteadyLoadStaysLevel` had a deadline of 1,300 epochs, so that erasure played no part. Erasure is now what keeps a table level, so it has 200. Its load and limits are the same.
- `TestARepeatIsADuplicateAfterItsVersionAndAColumnAreGone` needs a trimmed history, and so has a deadline of 120 epochs in place of the default.

**These skipped or passed on an open bug.**

- `TestANodeThatStaysAloneIsExpectedToTrustTwoWrongClocks` is replaced by the case `one-machines-clock-expires-young-rows` and by `TestExpiryIsHeldWhileTheClocksHaveOutrunTheEpochs`.
- `TestADamagedPackIsExpectedToKeepOtherTablesValues` keeps its checks as `TestADamagedPackCanBePutBack`. `TestADamagedPackGivesUpOtherTablesValuesAndKeepsItsWritesBytes` demands that the pack goes.
- `TestARestoreWithoutABackupIsExpectedToCountNoPastEpoch` is now `TestARestoreWithoutABackupLeavesPastEpochsForTheClockToConfirm`. The case `a-restore-without-a-backup-erases-late` demands the deadline.
- `an-upgrade-with-an-undeclared-longer-epoch-erases-early` is no longer expected to fail.

`one-wrong-clock-expires-young-rows` takes its build from `parts/_wrong_clock.py`, and is otherwise the same. `test_delete_and_retention` has one more read.

Checked by someone who did not write the change: as strict, and the judge and the model are stricter. `TestATableAtSteadyLoadStaysLevel` is **weaker**, as its promise is: with its former deadline a table now grows until erasure begins.
