# A pause hid an overspend of the budget

**How it showed.** In the simulator, the cluster passed `--put-budget` by more than it reported. With 40 engines' commits a second and a paused node, 128 of 150 seeds showed it.

**The causes.** When the node that reports stopped, the next waited 3 s before it took over, and forgot what had been overspent meanwhile.
And the first count after a pause is taken for old, although it had the burst of requests that the node made on waking.

**The fix.** A node that does not report adds up the overspend since it last heard from the one that does, and reports it on taking over.
A node that wakes first repeats its old count, and sends the new one a tick later. Up to a second's overspend may now be reported twice when the reporter changes.

**The test.** `TestAnOverspendIsReportedAcrossAPause`.
