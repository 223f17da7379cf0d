# Clean-up: mark by epoch, wait, sweep

**Problem.** Packs, replaced files, and the leavings of crashed checkpoints must go. No clock may decide it, since an uploader can pause
for any time, and a commit whose answer was lost can still land. Outside engines read without telling us.

| option | why not |
| --- | --- |
| delete what is unreferenced and old by the store's timestamps | it is a clock; Iceberg's orphan removal has caught slow writers this way |
| each checkpoint deletes what it replaced or failed to commit | wrong after an unknown outcome, no grace for readers, and misses what a crash leaves |
| the manifest lists replaced objects, with the epoch | survives restarts, but a hot table's list has thousands of entries, an idle table needs new versions to shorten it, and orphans still need a listing |
| **one rule for everything** | chosen |

The rule: *take one look at the catalog; what it does not reach, and whose epoch had closed by then, is garbage for good.* The sweeper keeps only
the look (for each table, the name of its manifest), waits out the grace period, and then lists and deletes. It needs no case for unknown outcomes, late uploads or rival
sweepers, and checkpoints never delete anything. The grace period counts from the look, so from after the replacement, not from the upload.

The looks are in memory. Every node takes them, since it polls the heads anyway, so a new sweeper starts at once. A restart of all nodes puts clean-up
back by 20 minutes, and a cluster that is restarted more often than that never deletes a merged file. We took that over more state in the catalog.

Packs get 2 epochs, not 42: at 3,000 a second, 20 minutes would be 3.6 million objects, and only our own reads use them. For packs the look reads each
tail, so one table that cannot be archived keeps its own packs and nobody else's.

**Wrong guess: name an object just before its upload.** That was the plan for long merges, until merges began to stream their output, and
so needed the key first. A merge slower than two epochs would have been refused, and redone, for ever. Upkeep now names its objects eight epochs
ahead. The rule does not care; an orphan just lives four minutes longer.

**Evidence.** `TestUpkeepRaces` runs two real keepers, which crash, under virtual time, with requests and replies delayed for up to 14 epochs.
600 seeds: 152,041 appends, 66,878 checkpoints, 1,824 unknown outcomes, 4,954 checkpoints refused as too old, 477,264 deletes, and nothing lost or
left over. CI runs 8 seeds. Eight planted bugs are each caught within two seeds.

Two tests turned out unable to fail. A ninth planted bug, a checkpoint that lands on the wrong base, lost nothing in 300 seeds: the rival's manifest is
whole too, and it hurts only if a replaced file is deleted in between. We removed it. The real-process test of a long read passed with the read's recovery
switched off, because its rows compressed so well that all were fetched ahead. It now uses 48 MB of noise, and fails without the recovery.

**Limits.** One node lists and deletes for the whole cluster, 1,000 keys a request, which at 40 ms a page should end near 25,000 packs a second (not measured).
Uploads in parts that a killed node began are left to the bucket's own rule.
