# The status page made up figures while it held a table back

**How it showed.** Since the page [waits for stamps](r4-30-readers-saw-unstamped-versions.md), a table without one has its earlier figures. Nothing on the page said so, though they could be hours old.
Once it caught up, all versions since were counted as one second's: 100 a second were shown as 360,100. A table that it had never seen with a stamp had "0" data files and "0 B", and was listed even if it was dropped.

**The cause.** Rates went by the time between two statuses, and the placeholder for an unseen table was taken for an empty one.

**The fix.** Each remembered state of a table has the time at which it was read, and rates go by that. A placeholder has no count of files, and a dropped table gets none. The page marks a table that is behind.
The cost: a table whose drop has no stamp yet is in neither list, on a page that has never shown it.

**The test.** `TestFiguresThatAreHeldBackMakeUpNoOthers`.
