# A busy cluster fell behind, and stayed behind

**Found by** the test of why a busy cluster falls behind, after the hour with faults had ended in its silent zone.

**How it showed.** On three nodes of two cores, a burst or a silent zone was followed by waits of 25 to 41 s that never became normal. No write landed for 5 to 15 s at a time.

**The causes** fed each other.

1. All long work shared one queue for idle CPU, which passed one millisecond for each round of the poller. A checkpoint waited there behind lookups and thousands of dead connections, and once took 53 s in place of 1.
2. The tail filled, and all of the table's writes were refused together.
3. A tail of over 205,000 writes fell out of the readers' cache, so each round of lookups decoded it again.
4. After 3 s other nodes, just as starved, redid the checkpoint. A node that joined often became the owner, without any of the rows.

## The design

| | what it does | test |
| --- | --- | --- |
| `limit.Share` | Each kind of work has its own queue. After a pause it runs for a time in proportion to that pause, so a quiet node behaves as before. | `TestWorkKeepsItsShareHoweverBusyTheNodeIs`, `TestNoOtherKindOfWorkQueuesBehindReads` |
| `scan/turns.go` | A compaction gives its core up to a checkpoint, and finishes with its room in the checkpoints' share. | `TestACheckpointDoesNotWaitForTheEndOfACompactionsStep` |
| `limit.Ration` | While writes queue to be read, reads have a sixteenth of the cores. | `TestWhileWritesQueueOnlyWorkThatCanWaitIsRationed` |
| `admission/shed.go` | Reads that can't be served within about half a second are refused at once. | `TestANodeThatIsShortOfCPUServesWhatReadsItCanAndRefusesTheRestAtOnce` |
| `commit/pace.go`, `admission/tails.go` | From half the bound on, a table may take a third of its remaining room each second. | `TestWritersAreSlowedMoreAndMoreAsATailGrows`, `TestASlowedTableTakesItsRateFairlyAndHoldsUpNoOther` |
| `catalog/kept_tails.go` | Long tails have room of their own. | `TestATailThatOutgrowsTheCacheIsNotReadAgainWhole` |
| `maintain/relieve.go` | A starved node waits eight times as long before it helps. Stray notices start no checkpoint. | `TestANodeThatIsShortOfCPUIsSlowToRedoACheckpoint`, `TestOnlyItsKeeperCheckpointsAHotTableAndInTheShareOfUpkeep` |
| `store.Eager` | A busy table's checkpoint hedges its PUTs. | `TestAnEagerPutIsSentAgainBeforeItTimesOut` |
| `placement.Hot.Keepers` | A hot table's owner says that it keeps it. That needs format 8. | `TestAHotTableDoesNotMoveBecauseAMemberHasJoined` |

What else waited for idle time: the steps of a request with many writes, TLS handshakes, compactions, and the settling of keyed tables. Folds and the version log never did. Pages without a token still do.

## Options, and wrong guesses

**A share for reads is not enough; they need a bound too.** We took a pause's length for a measure of how busy the node is. But the listener pauses through the poller as well, so the poller is asked often even while writers are seconds behind.
With shares alone, nine lookups in ten were served through the overload, and writes had what was left. These are single runs of the burst, at 22,000 writes a second, on cores that took about 37,000 without lookups:

| reads have | taken in the burst | longest wait, s | normal after, s | lookups that failed, of 74,000 | CPU a write, ms |
| --- | --- | --- | --- | --- | --- |
| a weight of 1/4 | 32,107 | 25.5 | over 35 | 4,321 | 0.216 |
| a weight of 1/10 | 35,168 | 7.1 | over 35 | 6,307 | 0.193 |
| 1/4, and a ration of 1/8 (the host withheld 3%) | 35,577 | 9.1 | 13 | 34,277 | 0.189 |
| 1/4, and a ration of 1/24 | 36,277 | 5.8 | 12 | 45,478 | 0.175 |

The silent zone, at 25,000, had longest waits of 21.1, 20.5, 20.1 and 5.9 s in the same runs, and was normal in none within 24 s. Three nodes then took hardly more than two had, since a node that joins must make its handshakes and fill its caches.
We chose 1/16. To shed all reads, as a rough patch did, lets none make progress.

**Slowing writers.** We considered, and did not build, having the holder delay its swaps. That needs no message, but the writes have been uploaded by then, and they time out with unknown outcomes. Dividing the rate evenly would have given a 48th to a node that has all of a table's writers.

**A lasting owner.** Choosing by seniority needs no message, but the oldest members have the turns and the uploads. Keeping an owner for good would leave a table on an uploader after every lost node, so it lets go after a minute.

## Cost

Under overload about half of these lookups fail, at once. A table can't take more than 44,000 writes a second while its tail is over half full, or 131,000 on nodes of 3 GiB. Readers of a long tail may keep an eighth of a node's memory more.
Nodes of the release before ignore the paces, and are stopped only by a full tail. The load generator now sends a refused lookup to a second node.
