# Four faults of the version log's watch and gaps

An attack on [the gaps](r4-30-version-log-held-up-all-tables.md) found these. Each test failed before its fix.

| how it showed | the cause | the fix, and its test |
| --- | --- | --- |
| A node never gave a stamp again once its watch had gone silent, if that watch had taken over 0.5 s to catch up. | The silence was counted for each pack, which waits only 1 s. The limit was 0.5 s plus the time of the catch-up. | It counts across packs, and the limit is at most 2.5 s. `TestASilentWatchIsMadeAnewHoweverLongItsCatchUpTook`. |
| A table's writes got 504 on all nodes for as long as one node was cut off from the store, or had a slow link to the catalog. | That node had claimed the table's gap, and renewed its claim whatever it achieved. | A claim is renewed only for 3 s after the last part was stored. A node with a waiting write takes over before the others. `TestNodesThatCannotFillAGapLeaveItToOneThatCan`. |
| For 3 s after a restart on a store that had been enlarged, writes were acknowledged although their tables had gaps. | A dead node's claim still said that the store was full. | Only the latest claim counts, and only if it is newer than the wait. `TestTheLastWordOfADeadNodeOnAFullStoreExcusesNoGap`. |
| A drop or a rename got 504 because of a gap. Its repeat found the table or the column gone, which its sender takes for success. | That answer waited only for a stamp. | It waits for the table's gap, or for all gaps if the table is unknown. `TestTheRepeatOfADropWaitsForTheVersionLog` and `TestAWaitForAnyTableEndsOnlyWithTheLastGap`. |

Since [a later fix](r4-30-full-store-acknowledged-without-the-log.md), a full store excuses no gap at all.

**The cost.** While the store takes nothing, one more node joins in filling a gap every 6 to 9 s. On a full store, a drop of a table with a gap waits up to 0.5 s longer.
An alteration of a table or a column that does not exist reads the catalog once more, and gets 504 if a gap lasts 4 s.

**What held,** by reading. A gap is opened before any stamp or note that leaves its versions out, and is closed only by a node whose claim came after its last opening. So two fillers, or a paused one, only store more.
What a checkpoint trims meanwhile is in its manifest. Appends, deletes, Kafka's batches and engines' commits all pass the same wait, also as repeats and after a second upload. A mark of packs is saved only after its tails are.

**Upgrades,** on real processes. Three nodes were upgraded one by one under load, from 2ad277b8 and from 08d015a, and then lost their catalog. A restore from the old build's backup brought back every acknowledged row,
and the tables took writes. When only 2ad277b8 had written, the restore refused, and named the writes, the delete and the table that it lacked.

**The flood.** `TestOneTokensFloodIsNotAnothersProblem` held in six runs on a busy machine, as did a flood five times as long. In that, the log was a tenth of the bytes, and no part had over 35 KiB.
So its one collapse was not seen again, and its cause is still not proved.

**An attack on these four,** by reading, found nothing. A filler that is ended closes no gap, one whose gap is closed and opened again copies what is new, and a silence counts only while the catalog is known to have moved.
