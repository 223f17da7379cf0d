# Deleted rows that came back hid lost ones from a restore

**How it showed.** Found by a tester. The store lost a table's newest manifest and a data file with two rows. Two older rows had been deleted since the manifest before.
The restore asked for `--accept-loss`, but said only that the history was lost. It named neither the two lost rows nor the two that came back.

**The cause.** It compared the rows in the files with the table's count, in which each row that is back cancels one that is lost.

**The fix.** It counts the rows that no file has by themselves: those of the earlier manifest and all that were added since, less those that it found.
Only the lost manifest knew which rows were deleted, so the restore says that these are lost unless they were among the deleted.

**The tests.** `TestDeletedRowsThatAreBackDoNotHideLostOnes`. `TestALostManifestAloneIsNotSaidToCostRows` guards against a false alarm.

**The cost.** Rows that were deleted and erased since the earlier manifest are named as perhaps lost. Such a restore needed `--accept-loss` anyway.
