# An abandoned attempt could get its own retry refused

**Who found it.** `TestDropsAndRenamesUnderLoadAndFaults`, once on a crowded machine. `AddColumn` got `table_altered`, though no one else altered that table.

**The cause, by reading.** A request that waits in vain for an earlier change ends the table's generation, and forgave only an end of its own. Two attempts of one call can wait side by side.

**The fix.** Any end during the wait is forgiven, if the table's definition is unchanged.

**The test** is `TestAGenerationThatAnotherAttemptEndsDuringTheWaitStillCounts`.

**What is left.** An attempt can end the generation and die before its own change. The call then fails with `table_altered`, and can be made again.
