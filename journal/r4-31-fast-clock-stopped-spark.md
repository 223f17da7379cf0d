# One fast clock stopped Spark's commits

**How it showed.** While a holder's clock was ten minutes fast, every statement of Spark's failed, on every node. A version's time is never below its parent's, so that lasted until the other clocks had caught up.

**The cause.** Engines were shown the holder's times, and Java's library does not commit after one that is over a minute ahead of its own clock.

**The fix.** A load leaves out of the snapshot log the times that are over 30 s ahead of its node's clock, or for a writer of the store's, since that node may be the fast one.
Those versions may have landed at any moment since the entry before, so the log ends with a gap. Travel to such a time used to show an older version, and now fails.

It costs time travel by timestamp while a clock is wrong, also through a node whose clock is over 30 s slow. No format changes.
Spark still fails if its own clock is slow, or if those of its node and the store are both fast, as it does on any Iceberg table.

**The tests.** `TestNoTravelToATimeAtWhichAFastHoldersVersionMayHaveLanded`, `TestANodeWithAFastClockShowsWritersNoTimeAheadOfTheStores`, and the cases `a-fast-clock-stops-javas-commits` and `one-wrong-clock-stops-spark`.
