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

## Figures

The cases are `checkpoints-starve-after-a-burst` and `checkpoints-starve-after-a-silent-zone`. Runs alternated on a quiet machine of 32 cores, two cases side by side. Both sides had the new generator, which sends a refused lookup to a second node.
Each run's load is a part of the capacity that it has just measured, so **the new nodes had the lower loads.** The zone's part was 0.6 in its first three runs of each side, and then 0.55.

| | writes a second | longest wait, s | normal after, s | writes given up | lookups that failed | largest node, MiB |
| --- | --- | --- | --- | --- | --- | --- |
| burst, 57518ada | 23,648, 24,775, 24,011 | 41.7, 41.9, 40.6 | never | 59,000 to 178,000 | 31,000 to 36,000 | 1,604 to 1,990 |
| burst, now | 22,031, 22,546, 20,197 | 4.6, 6.0, 3.1 | 9, 4, 2 | 0 | 15,000 to 34,000 | 830 |
| zone, 57518ada | 24,356, 27,750, 27,802, 24,768 | 29.5, 30.1, 25.0, 26.8 | never | 16,000 to 196,000 | 29,000 to 39,000 | 1,530 to 1,710 |
| zone, now | 19,624, 24,508, 23,433, 20,570, 23,106 | 2.8, 5.6, 7.4, 9.6, 5.7 | 2, **16**, 7, 7, 2 | 0 | 18,000 to 46,000 | 830 |
| zone, now, at the first case's fixed load | 25,000 | **15.8** | **not within 24** | 0 | 54,000 | |

So on that machine the zone still fails from about 24,500 writes a second, which is all that two nodes take there. The three then took only 25,000 to 28,000, and drained their backlog slowly. No tail filled in any run of the new nodes.
On the machine where the first cases were fitted, beside other work and with unfinished builds, the fixed load held in two runs of three. In the third the nodes got about half of their cores, as they did in both runs of the fixed burst there, which failed.

The standard load through 48 nodes, for 30 s, had a p99 of 159, 151 and 134 ms before, and 159, 184 and 114 now. Its medians were 73 to 77 and 73 to 74 ms, and its nodes' CPU for a write 1.51 to 1.68 and 1.49 to 1.60 ms.

**Leads.**
- A node that joins becomes an uploader at once, while it spends its cores on handshakes and on lookups with empty caches.
- The failed runs had about 22,000 refusals for want of CPU, although requests waited only about a second to be read. A connection that had hung up before it queued counts as a client that gave up after that wait, which may be why.
- A lookup costs about 2 ms under this load, mostly for decoding pages.

## Cost

Over its first eight seconds, an overloaded cluster took 33,000 to 42,000 writes a second, against 41,000 to 46,000. We think that the old nodes put off their checkpoints for that, but have not traced it.

Under overload about half of these lookups fail, at once. A table can't take more than 44,000 writes a second while its tail is over half full, or 131,000 on nodes of 3 GiB. Readers of a long tail may keep an eighth of a node's memory more.
Nodes of the release before ignore the paces, and are stopped only by a full tail. The load generator now sends a refused lookup to a second node.
