# A store at its quota kept all its old packs

**Who found it.** The independent test of waits. Another store than the bundled one reached its quota under steady writes. Packs took 90% of it, none went, and writes got 503.

**The cause.** On a store too full for the version log, garbage collection spared all packs if any table's checkpoint might be ahead of the log. Under steady writes that is usual. So the log waited for room, and the room for the log.

**The fix.** The collector remembers the newest mark since which it has seen the log whole. A restore needs nothing that is garbage by that mark, so a full store falls back on it. Marks wait two epochs for readers, so about two epochs of packs can go. The log catches up in that room, and the rest follows.

**The tests** are `a-store-at-its-quota-keeps-all-its-old-packs` and `TestAFullStoreGivesUpThePacksThatWereGarbageWhenTheLogWasWhole`.

**What it costs.** One more wait for the log in an epoch that has a new mark and no ripe one.

**What is left.** The mark is only in the collector's memory. Such a store can still stay full if that node restarts just then, if a burst fills it before any pack is garbage, or if the tails need more room than the garbage gives. A ballast object would help with the first two, and was not tried.

**Its case is expected to fail again.** On a machine whose host withheld a third of its CPU, it failed in 7 of 10 runs, and in 4 of 4 at `22ea3aea`. No pack had gone by the time that the quota was reached, and none went afterwards.
That fits a store that fills while no pack is garbage, but the marks were not looked at. Counting the case's 12 s in epochs did not help: 2 of 4 runs still failed. So the case is unchanged, and the Go test alone guards the fix.
