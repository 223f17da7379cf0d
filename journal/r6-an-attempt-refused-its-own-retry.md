# An attempt could get its own retry refused

**Who found it.** `TestDropsAndRenamesUnderLoadAndFaults`, twice. `AddColumn` got `table_altered`, though no one else altered that table.

**The cause, by reading.** A node is paused after an attempt has left its intent. The next attempt has the same revision, so it is overtaken. It still waited for the first, and ended the table's generation. The third attempt then named a generation that was over.

**The fix.** An overtaken change is refused at once, and its retry does the waiting.

**A first guess** was that two attempts wait side by side, and one ends the generation for both. That can happen too, so any end during the wait is forgiven if the table's definition is unchanged. The test failed again after that.

**The tests** are `TestAnOvertakenChangeLeavesTheGenerationForItsRetry` and `TestAGenerationThatAnotherAttemptEndsDuringTheWaitStillCounts`.

**What is left.** An attempt can end the generation and die before its own change. The call then fails with `table_altered`, and can be made again.
