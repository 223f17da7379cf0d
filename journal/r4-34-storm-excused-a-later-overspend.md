# What a storm of PUTs reported ahead excused a later overspend

**How it showed.** Two minutes after a storm, 2,400 requests above the budget were not reported.

**The cause.** [What was reported ahead](r4-34-storm-of-puts-was-underreported.md) counted until the whole debt was repaid, which a busy cluster never does.

**The fix.** It lapses a minute after the last report. It costs nothing.

**The test.** `TestWhatAStormReportedAheadExcusesNoLaterOverspend`.
