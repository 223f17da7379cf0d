# A restore forgot writes that the history still had

**Who found it.** An independent test of the operator's tools.

**How it showed.** The store lost a run of the dedup index of a table with retention. The restore warned of repeats up to version 25, and the repeats of versions 59 to 81 doubled 11 rows.

**The cause.** A run that began before the trimmed history could not be rebuilt whole, and so was dropped whole.

**The fix.** The restore rebuilds the part that the history has. If that is damaged too, it names the run's last version.

**The tests** are `a-lost-run-forgets-writes-that-the-history-has` and `TestALostRunThatBeginsBeforeTheHistoryForgetsNoLaterName`.

**The cost.** Such a restore reads that part of the history twice.
