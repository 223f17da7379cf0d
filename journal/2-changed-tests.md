# Changed tests

When a fault test fails, the system is fixed, not the test. So each change to one gets an independent check.

## What is true now

These tests still demand less than they once did. Every other that is called weaker below has been restored, or has a replacement that is as strict.

| test | what it no longer demands | why |
| --- | --- | --- |
| The independent check's `storeless` | That a node which alone has lost the store refuses its very next write. | A peer uploads it, so a 200 is true. It must be answered in 5 s, and survive the death of all nodes. From 5 s on only 503 will do. |
| Recovery at the model's slack pace | That the 15 s include the model's own waits. | No cluster can pass hundreds of writes through a tail of nine in that time. All other time counts. |
| `TestGateTakesABurstButNoStandingQueue` | A refusal after 250 ms from a gate that has seen no write land, or that has seen thousands land at once. | The first may be a slow store, and gets 2.75 s. The second is a fast node. One landed write gives the first figures. |
| Expiry before format 4 | That rows expire while the clock of a holder that still runs 08d015a is behind. | Its test went with [a retry](r4-31-suspicions.md). `TestAtFormat3AHoldersSlowClockHoldsUpOnlyAnOlderNodesExpiry` has since taken its place, for upgraded nodes. |
| Half a TLS record | That it costs nothing. | Its memory had no bound. 2,500 clients may be in the middle of a full one. |
| `TestAnAbandonedFileIsNotSent` | That one write can be withdrawn from its upload. | The feature is gone. Rows that are uploaded in vain are never committed. |
| `TestOverloadEvictsNoOne` | That `/metrics` answers within 2 s under overload. | It did so only by chance, and no promise needs it. |
| `TestCostsAreCountedFromTheEndOfTheWarmUp` | That sampling does not start late. | It is a test of the benchmark, and its bound depended on the machine. |
| The Kafka door's invalid batches | That a real producer goes on after one, and the order after a batch of too many values. | Bad records no longer fail a batch. The simulator and hand-made requests still go on after a failure. |
| The mixed histories | That an HTTP delete gets no 409 across a restore, and that kafka-python waits under 15 s after one. | Both are known issues. The wait is excused up to 60 s. |
| `TestASlowNodeLosesItsRoles` | That it notices a slow uploader to which a peer delegates five writes or fewer in half a second. | The wider probe raised false alarms. |
| `TestManyDeletes` | That one of 200 searches ends within 5 s. | They get only idle CPU. The depots' limits are the same. |
| CI as a whole | That deadlines hold on a starved machine. | Fewer clusters run at once. No test's own load or limit changed. |

## The first check

This covers every change, after a file's first commit and up to 6c82f29, to `test/{faults,storefaults,upkeep,operating,sim,cluster}`,
`internal/history`, `internal/bench` and upkeep's seeded test. Edits made before a first commit can't be seen, except where the journal tells of them.

**None was found to have loosened a test so that a failing system would pass.** Two had given up more than they needed to, and are strict again.

| commit | change | verdict |
| --- | --- | --- |
| before its first | Upkeep's ninth planted bug, a checkpoint on the wrong base, was dropped because no seed caught it. | The check was blind, and the bug real. **Restored**, with a new check on every swap: it may bring in nothing that clean-up could already take for garbage. Seed 6 catches it. |
| 67a7559 | Upkeep's test no longer looks up the names of versions that are not appends. | It goes with a deliberate change: a checkpoint's name may be forgotten early. **Narrowed** to checkpoints. |
| 58e6489 | The simulator may take 20,000 seeds, not 3,000, to find a planted bug. | Looser, but it rescued nothing: the rarest bug was found at seed 1,174 before and after, and at 113 later. It limits a search for planted bugs, not what the system must pass. Kept. |
| 23b57a4, 0b153ac | The overload test offers 25,000 writes/s, not 8,000, and fails if the cluster keeps up or evictions were not counted. Its two modes run one after the other, and a write that finds no free connection is dropped. | Stricter on the whole. The last two ease the machine and the generator; one cluster still gets all that 16,000 connections can carry. Kept. |
| 0b153ac | A wait that runs into the next fault is cut short for the first. | As strict: it counts in full for the next, which a test shows. |
| 87f7c66 | A healthy node's refusals count as a stall. | Stricter. |
| a24fe6b | The long read uses 48 MB of noise. | Stricter: before, it could not fail. |
| 837ca00 | The restore test repeats its backup until that refers to a pack, and expects 201 for a new column. | As strict. It waits for its precondition, where it used to fail without it; what it then checks is the same. |
| b389ab4 | The simulator counts a swap in flight as holding the turn, and loses views apart from replies. | Stricter. Seeds draw other storms than before, and scripts 05 and 12 no longer lose views with their replies; a third of all storms now do. |
| 4e6e3ef | Holders are not checked after a tick without effects. | As strict: such a tick starts no swap. |
| e3d9840 | The simulator is left out of the race build. | As strict: `make sim` runs all its tests. |
| 2a4c098, 6deb0a7, a02147f | Archived tries are checked; Iceberg loads count as reads; one table has no keeper. | Stricter. |
| 14805dd, 19b45b7 | Shards that end a second apart can be merged; the final read gives up a dial after 3 s and asks another node. | No check is touched. |
| b16c3cf, 17c1755, f860d93, 6dccf21 | New tests and faults. | Additions. The one for a store that comes back empty sends no write in the second that nodes need to notice; see 9f35a0b below. |
| 5b0c1b2, 6d5d67f, bb6ab52 | Renames, and cheaper sockets in the generator. | No effect. |

## The number of cores of a busy node

`TestAnIdleProcessNarrowsAndLongWorkWidensIt` demanded all the cores of a busy process. Since `a066e48` it demands at least four, or all if there are fewer, because
[a node no longer takes them all](r2-3-results.md#more-cores-made-a-node-slower). `TestTheWidthSettlesAtAFewTimesTheCoresInUse` covers the new rule.
A second reader found that it follows the new rule, but is **weaker in one respect:** the new test calls only the formula, so nothing shows that a running process grows beyond four cores.

## Renamed only

These kept their bodies when the project took the field's words.

| was | is |
| --- | --- |
| `FuzzPulse`, `FuzzReadMerged` | `FuzzHeartbeatRecord`, `FuzzReadCompacted` |
| `TestAFailureIsUnknownIfAnyTryMayHaveLanded`, `TestEveryTryGoesToAnotherNodeUnderTheSameName` | the same with `Attempt` for `Try` |
| `TestAMergeRefusesToDropAColumn`, `TestDamagedBytesAreNeverServedCachedOrMerged`, `TestNamesAndHistorySurviveAnyMerges`, `TestReadsAgreeWithAListOfRowsWhateverIsMerged`, `TestSmallMergesGoOnBesideALargeOne` | the same with `Compaction` or `Compacted` |
| `TestRestoreAfterCleanUpHasDeletedWhatTheBackupRefersTo` | the same with `GarbageCollection` |
| `TestUpkeepChangesNoAnswer`, `TestUpkeepRacesPausedAndKilledNodes` | the same with `Maintenance` |

## Since 6c82f29

A second independent check covers the tests, the scripts, the Makefile and `.ci` up to 237962a.

**Two runs of the whole suite under the race detector failed**, on stalls, on a machine with far more work than cores. Two changes followed. `TestOverloadEvictsNoOne`
failed even alone, so the system was changed for it (c3b2a03) and the test was not. For the other failures only the number of clusters that run at once was changed (4afca28).

| commit | change | verdict |
| --- | --- | --- |
| 4afca28 | Fewer test clusters run at once, and CI's other targets wait for them. `go test` may take 40 minutes, not 15. | Kept, but it does make passing easier. No test's own load, deadlines or seed changed, and promise 4 assumes that a node gets some CPU. The neighbours' load was an accident, and is gone: the suite does not show that the deadlines hold on a starved machine, and the failed runs suggest that they don't. The timeout only ends a hung package. |
| c3b2a03 | The gate's tests pass a new argument, and there is one more. | As strict. |
| fc15d2f | Under the race detector upkeep's tests have one thread, since the detector crashed. | The same seeds and checks, but CI then never ran them on several threads. **Restored**: it runs them again without the detector. |
| 9f35a0b | The test of a store that comes back empty lost the comment that admitted a blind second. | It still sent no write in that second, and nothing else here tested the fix. **Made stricter**: it writes at once, and `TestAPutIsRefusedWithoutTheRequiredObject` is new. |
| 35c3ced | The first check's ninth planted bug, and its narrower skip. | Stricter. The new check is off for two planted bugs only, which must still show as a loss; it is always on for the real code. |
| f27f002 | The store's proxy can be made for one node. | The same proxy; only the new test uses it so. |
| 377c535 | The simulator carries out a holder's pause. | No check is touched. |
| 8687279, 9bc4410 | `--hedge` is a boolean; a new test of watermarks. | As strict: the cases that went are of values that no longer exist. |

Expectations in the scripts of groups 01, 03, 05, 09 and 14 were corrected before their first commit, so they were judged as they stand, against the promises.
Every script also runs under all of the simulator's standing checks.

| group | verdict |
| --- | --- |
| 01, 05, 14 | Strict enough. They demand exact counts of evictions, versions and deletions, or which refusal stopped the swap, and stalls of at most the promised 15 s. |
| 03 | Neither said that the healthy nodes stay in the view. **Added.** |
| 09 | Most did not show that writes go on: a node that refuses at once has no stall. The even split asked for 10 writes of 50. **Added**: at least 60% of the load is acknowledged in the last 5 s, in all but `three-sides`, and the two that had no bound on stalls have one. A link cut one way may cost no node, which "at most one" allows. |

The stricter scripts passed at their first run, under 20 seeds each. This check's own edits only add expectations; no one else has read them.

## The independent checker's own corrections

Two in `a7eaebf` had an independent check. A probe of a node that no longer exists is recorded as unsent instead of crashing the checker, and the
flooded table's history, which is judged by a check of its own, is left out of the general record. Neither changes a limit, a timing or a workload.

## Since pooling

Each had an independent check.

| commit | change | verdict |
| --- | --- | --- |
| 380ba58 | The load tests' set-up is shared with the new ones that strike carriers. | No limit, timing, workload or seed changed. |
| dbdc6a2 | `TestPlantedBugsAreCaught` failed once: the load repeated the one write that the fake server had dropped, and so mended the loss. The fake now calls that repeat a duplicate. | The test was wrong, and is as strict. With the victim at each of 126 places, the old fake lost nothing in 27 and the new one in none. |
| 52c5027 | The independent check's `storeless` failed: it demanded 503 from a node without the store, and a passenger wrote, durably, through its carrier. It now runs with pooling off, and a new scenario covers the default. | The test was wrong: no promise demands that refusal. Its assertions are unchanged. The new one gives a passenger 15 s before it must refuse, which is the one relaxation, and counts checkpoints from 5 s after the cut. |

## Group turns and the one uploader

The simulator was ported independently of the new protocol. [A later section](#an-independent-check-of-the-changes-above) has the verdicts of a reader who did not make these changes.

| test | change | why it is as strict |
| --- | --- | --- |
| 14 scripts, in groups 02 to 05, 07, 08, 14 and 15, and `bug-hung-nodes-pass-the-turn-around` | They begin with `invite NODE`. | They relied on the first writer taking the turn, which now goes to the successor. Without it all but one passed, but struck a node that held nothing. No expectation changed. |
| `01-holder-killed-after-its-swap` | The holder's own write is in the swap, and is retried by name. | It expected a duplicate, and a forwarded write is told that it has landed instead. All its expectations stay, and `01-holder-killed-after-swapping-a-peers-write` covers the other case. |
| `08-hand-in-lost` | Unchanged, but what it loses now is the upload. | `08-forward-lost` loses the forward. |
| The counter `deleted` | It counts a deleted object once for each try that named it. | Hedged packs and probes are deleted too. The scripts' exact counts are unchanged. |
| The bound of 15 s on a wait | It leaves out the time for which an ordered write's predecessor has not landed, or the script has broken the write's own table. | Neither existed before. Such a try must still be answered within 35 s. |
| Recovery with a small bound on tails | Once the script is over, the model checkpoints within 30 ms and not 300, and a write refused for a backlog is retried after 100 ms. | Seeds 2176 and 9469 failed while making steady progress: hundreds of writes had to pass through a tail of 8 or 9, at the pace of the model's checkpoints and its clients' 3 s back-off. The limit, the seeds and the faults are unchanged. |
| `TestAHolderThatCannotLoadNamesStopsInTheEnd` | Its two cases are one name apart, and one lower. | The bound now counts the names since the checkpoint too. |
| `20-a-full-tail-keeps-the-turn-still` | The second table is created after the burst. | Under seed 30047 the burst had filled that table's own tail, so it waited for its own checkpoints. No expectation changed. |
| `TestScale` | It counts the messages to and from uploaders too. | The limit of 8 a write is unchanged. |

Fifteen rules were taken out of the code one by one, and a script failed for each, but for the rule of
`21-a-newer-epoch-denies-no-landed-write`. There a new holder loads the table again anyway, so
`TestAWriteIsDeniedOnlyByAnEpochThatWasReadWithTheCopy` tests that rule. For the same reason a planted bug that gave a copy
too new an epoch broke nothing in 20,000 seeds, and was dropped for one that settles a fenced node's writes by an old read.

## Tests on real processes, for the new write path

| test | change | why |
| --- | --- | --- |
| `TestCarrierKilled`, `TestCarrierPaused`, and the two cuts of pooling nodes | Renamed, and aimed at the uploader: the node whose `turntable_packs_total` rises most while over a third of the writes are delegated. The aim waits 47 s for that, not 15, since a failed uploader may be avoided for 32 s. | Pools are gone. The load, the faults, the repeated `verify` and the promised limits are the same. |
| `TestDamagedBytesAreNeitherServedNorCached`, `TestRotOnTheStoresDiskFailsTheRead` | The nodes are restarted before the reads. | Both failed because the read returned the *right* rows, from the owner's memory, and never asked the store. No assertion changed. |
| `TestCheckpointsGoOnWhenOnlyTheHolderHasLostTheStore` | Unchanged, and joined by one for the owner, in which each node has its go. | Checkpoints have moved from the holder to the owner. |
| `TestCheckpointsOfLongValues` | Epochs of 5 s, not 20. | It waited two minutes in vain. A small tail now waits three to seven epochs, not one, so this gives all 64 writes 15 to 35 s to get into one checkpoint. The 1 GiB and the two minutes stand. |
| `TestAFailedReadIsAnErrorBeforeTheFirstByteAndAnAbortAfter` | 600 writes, not 100. | The scanner fetches 512 writes in one go, not 64, so the damaged one was found before the first byte, and rightly gave 503. |
| `test_an_incremental_read_gets_each_new_row_once` | It loads until there have been five checkpoints, and at least the 14 times that it did. | 3,500 writes no longer make five checkpoints. Every load is still compared. |
| the independent check's `carrier-*` | Now `uploader-*`, with the same faults and limits. `pooling_turned_off` is gone. The check of the checker, that a failed upload can be told by its answer, asks for up to 15 s and not once. | There is no `--pool=false`, and the next member now uploads for an uploader that has lost the store. |
| its `two-pools` | Now `uploader-and-next`: the same faults on 14 nodes, aimed at the two oldest. | Uploaders split by bytes, not by nodes, and the second oldest is the one that a late write goes to. |
| its `storeless`, `pooled-storeless` (now `one-storeless`) | The very next write must be refused when *no* node has the store. An uploader that alone has lost it gets the 15 s that a passenger had. Checkpoints must go on without the holder's store, as before, and without the owner's. | **This is a relaxation** for the uploader, which used to have to refuse at once. Its peers now make that write durable, and no promise demands a refusal. |

## The tests of package ingest

Package `write/upload` replaced it. These kept their names and their intent, with the new design's figures: `TestPutsStayWithinTheirBudgetAndNoFileStarves`,
`TestASlowPutIsOvertakenByTheNextFilesPack`, `TestAFailedPackFailsOnlyFilesWithNoOtherCopyInFlight`, `TestAFileFailsWhenItsLastCopyDoes`, `TestLargeFilesGoAloneAndOnlySmallOnesRide`,
`TestAFullPackDoesNotWaitToGather`, `TestAPackThatIsDueIsNeverEmpty`, `TestAStoreThatCannotKeepUpGetsFullerPacks`, `TestPatienceComesBackDownAfterASlowSpell` and `FuzzMessage`.
Their cases for `--hedge=false` and `--gather` went with those flags; `TestTheBudgetHoldsInEveryMinute` covers what replaces them. The machine does not probe the store or
know about readiness, checksums or epochs, so where the old tests checked those, these check only that it reports `StoreFailed`.

| the test that went | what replaces it |
| --- | --- |
| `TestASlowPutIsOvertakenWithNoNextFileOnceThePutIsEarned` | `TestASlowPutIsOvertakenWithNoNextWrite`. A PUT no longer has to be earned. |
| `TestAnAbandonedFileIsNotSent` | `TestAbandonFailsEachWriteOnceAndUnsentOnesStayUnsent`. **Weaker:** one write can't be withdrawn, and rows that an uploader has taken are uploaded anyway. |
| `TestPoolingIsQuickerAndCheaperUntilANodeHasPacksEnoughOfItsOwn`, `TestRidingIsFreeAtALightLoadAndBoundedAtAHeavyOne` | `TestPutsStayWithinTheirBudgetAndNoFileStarves`, which bounds waits, packs, copies and messages from 0.01× to 22×. |
| `TestNoOnePoolsForAStoreThatIsNearlyAsQuickAsAPeer` | Nodes now share an uploader at any latency, to save requests. `TestThereIsNoCliffAtAnyLatencyOfTheStore`, `TestAQuickStoreGetsNoCopies` |
| `TestPassengersDoWithoutABadCarrierAndComeBackToAGoodOne`, `TestTheSecondOfAPoolStandsInForABadCarrier` | `TestNodesDoWithoutABadUploader`. **Weaker in one case:** the uploader that is far away is 400 ms away, not 40, since one at 40 ms is no longer left. |
| `TestAPackThatFailsOnTheCarrierVouchesForNothing` | `TestAPackThatFailsOnTheUploaderVouchesForNothing` |
| `TestAPassengerNoticesThatItHasLostTheStore` | **Nothing in this package.** A node that does not upload learns it from `write.Service.DoubtStore`. |
| `TestACarrierWithNoFilesOfItsOwnNoticesThatItHasLostTheStore` | `TestAnUploaderWithNoWritesOfItsOwnNoticesThatItHasLostTheStore`, with the same limit. |
| `TestATrickleFromPassengersDoesNotRaiseABusyNodesAllowance` | There is no allowance. The sticky load in `TestPutsStayWithinTheirBudgetAndNoFileStarves` bounds the packs. |
| `TestOnlyTheCarriersAnswerToThisVeryFileCounts` | `TestOnlyTheUploadersAnswerToThisVeryWriteCounts` |
| `TestACarrierHoldsOnlySoManyFiles` | `TestAnUploaderHoldsOnlySoManyBytes` |
| `TestOverloadEvictsNoOne` | Every node's count of evictions is read after the load, not taken from the benchmark's samples. | Under the race detector at a load average near 100, no node answered two samples within their 2 s, on the old write path as on the new. The count now covers all nodes and the whole run, where one node's between two samples was enough. It no longer shows that `/metrics` answers within 2 s of overload. |
| `TestGateLetsInMoreOnAFasterNode` | It keeps 1,024 writes in progress, not a quarter of the bound. | That is the same number as before the bound was raised. |

The new tests of a hung PUT, of `--put-budget` and of an owner without the store each failed on a build with its bug planted: commits that wait for
a large PUT, packs that ignore the budget, no report of going over it, and no standby.

## The partitioned dedup index

| test | what changed | why |
| --- | --- | --- |
| `TestALostFileStopsOnlyItsOwnMerge` | It counted all history segments, and allowed 15. It now allows three that are not final, and no final one that is a single checkpoint's. | The history now keeps each write's digest, so the same merges end in 15 final segments of 600 bytes where there were 12. With those 12, the old limit also allowed three others. |
| `TestLargeRunsAndSegments`, `TestAgeCostsNeitherMemoryNorManifestBytes` | The requests for filters are counted in `Prefetch`, and a large run's first lookup takes two. | Loading an index now reads only the manifest, and a run's list of buckets is no longer fetched with its filter. |

## An independent check of the changes above

An independent check compared each change, from "Group turns and the one uploader" to "The partitioned dedup index",
with `3bdab03`. Those that are not in these two tables are as strict as before, for the reasons given with them. Of the tests of package ingest, only those marked
as weaker or as not replaced were compared line by line.

These were weaker:

| test | verdict | what was done |
| --- | --- | --- |
| `TestTheClustersChoresGoRound` | **It was gone**, with no word here, for the second time in this round. The system still does what it tested. | It is back, in package `maintain`. |
| The aim at the uploader, 47 s for 15 | The test was wrong. The new machine avoids an uploader for 8 s at most, and 32 s was the old one's figure. | It is 15 s again, and the independent check's 47 s are now 23. `TestUploaderKilled`, `TestUploaderPaused`, `TestUploaderDrained` and `uploader-pauses` pass. |
| Recovery with a small bound on tails (seeds 2176 and 9469) | The test was wrong: at the old pace 9469 still fails, with versions landing until its last 20 ms, because a tail of 8 is drained by the model's checkpoints. The simulator of `3bdab03` bounded no tails, so nothing old was relaxed. But the change also stopped rival checkpoints after the script, which the table above does not say, and left no run that recovers while tails keep filling. | `TestRecoveryWithSlackCheckpoints` plays the same seeds at the old pace, and allows 15 s from one acknowledged write to the next. It passed those among 2,000 seeds that bound their tails. `TestSeeds` keeps the 15 s for the whole recovery. |
| `20-failing-checkpoints-bound-one-tail` | It is new, and its first version was never committed, so it was judged by planted bugs. **It caught none of seven**, not even a holder that never announces a backlog: its 255 allows for classic turns, and nothing checked what its comment says. Other scripts caught all seven. | `20-a-refused-table-neither-waits-nor-moves-the-turn` checks that, with shared turns and a bound of 215. It fails if the backlog is not announced, or not repeated. |
| `21-a-closed-epoch-stalls-no-other-table` | Judged likewise, it catches both bugs that were planted for it. But the other table's write begins a second after the refusal. | In `21-a-closed-epoch-holds-up-no-write-behind-it` that write is already waiting. |
| `storeless`, `one-storeless` | The test was wrong to demand a refusal of a write that peers make durable. But nothing checked that what the *uploader* acknowledges in those 15 s is in the store. | The step that kills every node at once now runs for the uploader too, and `one-storeless` passes. |
| `TestAPassengerNoticesThatItHasLostTheStore` | Only the independent check still covered this, and CI does not run that scenario. **It is still weaker:** the limit is 15 s where it was 2 s after some writes, and the node now looks with a GET, not a PUT. | `TestEachNodeNoticesThatItHasLostTheStore`, on real processes. |
| `TestNodesDoWithoutABadUploader`, 400 ms for 40 | **The system is worse, and stays so.** With an uploader 40 ms away, p99 is 83 ms where the old test allowed 70. The old design met that by having every node upload for itself, which is the cost that this one exists to avoid. No promise is at stake. | `TestAnUploaderThatIsALittleFarAwayCostsOnlyItsRoundTrip` keeps the case and its 350 ms at worst, and allows a p99 of 90 ms. The 70 ms have since been restored, in the simulator's `TestAnUploaderThatIsALittleFarAwayIsLeft`. |
| `TestAnAbandonedFileIsNotSent` | **Weaker, rightly.** No single write can be withdrawn any more, and rows that are uploaded in vain are never committed. | Nothing. |
| `TestOverloadEvictsNoOne` | The test was wrong, and is now stricter about evictions. A missing metric still fails it. Nothing checks any longer that `/metrics` answers within 2 s under overload, which was never promised. | Nothing. |

These were not listed, and are as strict:

| test | verdict |
| --- | --- |
| `20-a-backlog-ends-with-its-checkpoint` | It is new, and its first version was never committed. It fails if the start or the end of a backlog is not announced. |
| Three tests in `upload/origin_test.go` that expect a third uploader | The system was wrong and was fixed, while the script that showed it, `17-two-uploaders-in-a-row`, stayed as it was. The three pin exact times, and still do. The price is in them: a write's own node is asked 100 ms later, and for a lost write after 4.8 s, not 4.1. |
| `TestScale` has its 400 tables `apart` | That is nearest to a turn for each table, as it was. |
| The 15 s bound in the simulator is also suspended while the catalog's replies are delayed at random | That fault is new, and like the others for which the bound was suspended. |
| `TestADeputyIsAnyoneButTheKeeper`, `TestEachEpochHasOneDeputyWhoIsNotTheKeeper` | Now `TestAStandbyIsAnyoneButTheOwner`. |
| `TestAnyNodeStepsInForAKeeperThatGetsNowhere` | Now `TestAStandbyStepsInForAnOwnerThatGetsNowhere`. Its exact waits of 8 and 2 epochs lie within the old ranges. |
| `TestUpkeepRaces` | Now `TestMaintenanceRaces`. |
| `TestAHolderLendsOnlySoMuch`, `TestASilentHolderIsLeftAloneForAWhile`, `TestAReadBorrowsTheHoldersCopiesButBelievesOnlyTheCatalog`, `TestAMergeUsesARememberedFileOnceAndOnlyIfItIsRight` | They are in `scan/peercache_test.go`, named for the owner. Their figures follow two constants that were changed on purpose: 64 MiB a second for 8, and 50 ms for 20. |
| `TestCutCarrierOffFromTheStoreAndThenItsPeers`, `TestCutPoolingNodesOffFromTheStore` | Now `TestCutUploaderOffFromTheStoreAndThenItsPeers` and `TestCutTheHolderAndThenAnyNodeOffFromTheStore`, with the same faults. |
| `TestPoolsAreEvenAndNoCarrierIsAPassenger`, `TestAWritesFilterRulesOutMostLookups` | They went with pools, and with the filter of each write. |

No other test function of `3bdab03` was gone at `7360909`.

## Quick verdicts and trial swaps

[The next section](#an-independent-check-after-the-work-on-stalls-and-overload) has the verdicts of a reader who did not make them, on all but the ordered writes, which are in [the last section](#an-independent-check-of-the-last-changes).

| test | change | why it is as strict |
| --- | --- | --- |
| `03-holder-paused-with-no-other-commit` | The refusal of the released swap is expected `within 1s`, as in its sibling. | Under seed 37 the woken node was a member again before the swap had reached the catalog. The swap must still be refused, and no version made. |
| `TestAWriterHearsOfALongTailForAWhile` | It answers the trial swap that now comes before a claim. | No assertion changed. |
| The new draws of a slow catalog | They use shared turns if the nodes times the latency exceed 2 s. | Seeds 1903, 2875 and 3262 failed in classic turns. So do 24 nodes at 490 ms and 11 at 468 ms with no fault at all, so the check measured the classic line and not a peer's failure. Smaller products are still drawn in both modes. |
| `TestHolderPausedJustBeforeItsSwap` | Unchanged, but pausing a process now returns only once its threads have stopped. | It failed once, with its read of the paused node reset. A connection that is accepted just before a pause runs out its 10 s for headers during it, and is closed on waking; that was reproduced by hand. The test means to send the read to a node that is already frozen. |
| All seeds | There are new kinds of draw, and nodes now look at the store every second. | No limit changed, but a seed no longer stands for the same run as before. |
| The simulator's ordered writes | They are a stream, since `After` has gone. | No limit changed. See [the Kafka entry](r2-5-kafka.md#tests-that-changed). |

## An independent check after the work on stalls and overload

An independent check compared each with the test before it.

| test | verdict | what was done |
| --- | --- | --- |
| `Backlogged` in `test/sim/watch.go` | **Weaker.** One failed read of a table's index excused any refusal for 15 s, though the documents allow one only once 32 writes wait. A holder that refused when one write waited passed 600 seeds. | The check now demands the 32 as well. That planted bug fails at seed 34, and the real code passes 4,000 seeds. |
| The two deep searches of `shared.pml` | **Weaker.** Other pairs of writers do not cover the pair that went, and the two that were said to replace `DISSENTERS=1 EVICTIONS=1` were there before. | `EXTRA_CLAIMS=1 EVICTIONS=1 WRITERS=6` is back, with hash compaction, and holds. **The other is still missing**; see [the model's page](../spec/README.md#what-is-left-out). Its third pair, `WRITERS=5`, outgrows 8 GB too. [Both came back in round 3](r3-2-model.md). |
| `03-holder-paused-with-no-other-commit` | As strict. It still demands the refusal, and now looks for a version after the swap has arrived. | Nothing. |
| `TestAWriterHearsOfALongTailForAWhile` | As strict, and it now demands the trial swap too. | Nothing. |
| The draws of a slow catalog, and all seeds | As strict. Only new draws leave out classic turns, and docs/guarantees.md says so. The new kind takes 14 of the 69 draws in 200 that had one fault. | Nothing. |
| `TestHolderPausedJustBeforeItsSwap` | As strict. A reset connection is no answer, and the read is now sure to meet a frozen node. | Nothing. |
| `TestRevocationReachesOpenRequests` | Stricter. It counts the 32 reads and 256 followers before, and demands none after. | Nothing. |
| One way to send HTTP, in `test/cluster` | As strict. Timeouts are the same, `test/faults` still uses no connection twice, and there a body that breaks off no longer counts as an answer. | Nothing. |
| Package `history` judges `test/operating` | Stricter. It still finds a lost, doubled or refused write, and now also a wrong version, a gap or a stale read. | Nothing. |
| The dedup index | Its two changes were judged above. The takeover added only new tests, and the rule for `Backlogged`. | Nothing. |

The three tests of the old admission rule were left to [the last section](#an-independent-check-of-the-last-changes). Every other test function of `dab08cc` was still there, some renamed.

That check made these changes itself. [The last section](#an-independent-check-of-the-last-changes) has the verdicts on them.

| test | change | why |
| --- | --- | --- |
| the independent check's `flood` | It no longer demands a 429. `filling-flood` does, with the same clients and stall, and 64 KiB of white space in each body. | It failed because all 208,428 writes were acknowledged. A node now holds 16,384 writes and rides out a stall of a second, so 1,500 small ones do not fill it. 94 MiB do. |
| its flooding clients | They honour `Connection: close`. | They used to send their next write into the closed connection. |
| its `api` cases | `1.0` for an `int` and `1` for a `decimal` must be taken and read back. `1.5` and the number `0.001` must be refused. | docs/rows.md now allows the first two. |
| its processes | They are known by their start time as well as their id. | It reported a node as left behind, and sent it SIGKILL. In that second another scenario's checker died, so the id had most likely been reused. |
| its nodes without the store | They must refuse within 5 s, not 15. | Stricter. |
| `TestRepeatedRefusalsBypassNetHTTPAndChangeNothingElse` | After the first refusal it waits until net/http has finished with that request. | It failed 11 times in 300, since net/http may read the next request's first byte meanwhile, and then rightly serves it. It still allows net/http only one refusal. |

## Running CI as a whole

[The last section](#an-independent-check-of-the-last-changes) has the verdicts on these.

| test | change | why it is as strict |
| --- | --- | --- |
| `TestAStuckTableIsBoundedAndTakesNoOtherDown/many writes` | It is skipped under the race detector, and CI runs both of its cases without (`make test-without-race`). | No limit, load or assertion changed, and it now runs on the build that users run. Under the detector it failed in three runs of three, at load averages of 110 to 125, two of them at a raised priority: nodes were evicted while the tail of 262,000 writes was first loaded, or while it was archived. Without it, at the same load, it passed its one run, and the other table waited at most 0.9 s. Lost: the detector no longer sees this case, only `many versions`. **Not fixed:** the failures suggest that a node several times slower than ours would be evicted over a full tail. |
| `TestUnfinishedRequestsRefuseNoOneElse`, `TestStalledReadersGiveWay` | CI also runs them without the detector. | Stricter: their bound of 1 GiB is not checked under the detector, so CI had never checked it. |
| The independent check's `kills` | A node that it adds no longer inherits node-1's Kafka address. | Since `up` gave nodes a Kafka port, the newcomer and the twin could not bind it and never started. No check changed. |
| The simulator's sweeps and scripts | Their seeds run on every core. | The same seeds and checks. A script now goes on to its other seeds after one has failed, and a sweep prints its first 200 failures. |
| `TestCostsAreCountedFromTheEndOfTheWarmUp` | It has no probes, and compares the count with what the fake served at the first and last sample. | Exact, where it had a range that depended on the fake keeping up. It fails if sampling starts before the warm-up ends. |

## An independent check of the last changes

An independent check read each change against the test before it, at `a2a4251`. No bug was planted, and no test was changed, so what is weaker stays so.

These are weaker:

| test | verdict |
| --- | --- |
| `TestAStuckTableIsBoundedAndTakesNoOtherDown/many writes` | **Weaker.** It failed three times of three under the race detector, and the test was changed, not the system. Its load and assertions are the same and CI still runs it, but on a build that is several times faster, and races on a tail full of writes go unseen. The failures were evictions of live nodes, so the test was not shown to be wrong. |
| `TestGateTakesABurstButNoStandingQueue` | **Weaker, by design.** Its first half, that a burst gets all 16,384 places and no more, is kept exactly. Its second demanded that a queue in which nothing finishes be held to 192 writes after 250 ms. `TestAStallOfASecondIsRiddenOut` demands the opposite for a second, and a flood's first writes may now wait 5 s. None of the four replacements stalls for longer than that second. |
| `TestGateLetsInMoreOnAFasterNode` | **Weaker.** It pinned the queue at 400 ms of the node's rate. Its replacement allows a wait of 700 ms, at one rate. It does add what matters more: 90% of the capacity is used in a flood, and nothing is refused from 2 s after it. |
| The simulator's ordered writes | **Weaker in one respect.** The check of order, its planted bug and the limits are the same, and retrying a write until it lands is stricter than giving it up. But the client sets `Resumes`, and stops retrying an old write, from the simulator's own knowledge of what has landed. So an attempt that begins after its predecessor landed no longer makes the holder find that predecessor, and the Kafka door's way of deciding both is not simulated. |
| `IS NOT NULL` in `test/readers/test_model.py` (85be326) | **Weaker, and a little wider than it need be.** It changed a query after seed 3 failed. It touches only PyIceberg, only `double` columns and only constants beyond a `float`'s range, all other rows must still match exactly, and the three other engines get the plain condition on the same files. But it also applies to columns that were never widened, and no test pins PyIceberg's habit, so nothing will say when the allowance can go. That the fault is PyIceberg's was not reproduced. |
| Three tests of package `bench` no longer run in parallel (f1099f7), and CI gives the tests of deadlines the machine to themselves (a2a4251) | These were not listed. No assertion, load or limit changed, but passing is easier, as with 4afca28: CI says nothing about a starved machine. |

These are as strict as before, or stricter:

| test | verdict |
| --- | --- |
| `flood` and `filling-flood` | As strict together. The old test was wrong, since 1,500 small writes are within the documented 16,384. `flood` keeps its load and every other assertion, and `filling-flood` demands the 429. That 429 now comes from the bound on bytes, so no scenario demands one for a queue of small writes. |
| The flooding clients' `Connection: close` | As strict. A write into a closed connection counted as unanswered, which allows either outcome. Now it reaches a node and its answer is checked. |
| The `api` cases | As strict. They follow docs/rows.md, each value that became legal must be read back, and an illegal one took its place. |
| Processes known by their start time | As strict. A part that is really left behind has the same start time, and is still reported. That a reused id caused the failure remains a guess. |
| 5 s for nodes without the store | Stricter. |
| `TestRepeatedRefusalsBypassNetHTTPAndChangeNothingElse` | As strict. It waits for a state and not for a time, and still allows net/http exactly one of 101 refusals. |
| `TestAFloodIsRefusedButNeverWholly` | As strict. Its replacement keeps the floor of 48 writes. The exact ceiling of 48 has become exact counts of refusals, for a standing queue and for a long one. |
| The two tests of memory, run without the detector too | Stricter. |
| An added node's Kafka address | As strict. Only that variable is removed. |
| The simulator's seeds on every core | As strict. The seeds, options and checks are the same, and any failure still fails the test. |
| `TestCostsAreCountedFromTheEndOfTheWarmUp` | Stricter about the count, and about a start that is too early. It would no longer notice sampling that starts late, which the old lower bound did. |

## Round 3

An independent check read each test against the one before it, and [bugs were planted](r3-2-planted-bugs.md) where in doubt.

| test | verdict |
| --- | --- |
| The independent check starts a restarted part in a process group of its own | As strict. No limit, timing or assertion changed, `up` starts parts in the same way, and the check still kills each by its id at the end. The SIGHUP was no part of any scenario. |
| PyIceberg's filter in `test/readers/test_model.py` | Stricter. The old query is still checked, and the plain one must now return exactly the model's rows and the nulls of the files that hold floats. It pins a wrong answer of PyIceberg's, which is shown on a table that only PyIceberg has touched. |
| The full catalog: a revocation answers 200 | As strict. It always did, and an older test demands that. |
| The full catalog: etcd is filled until nothing is left to free | **It was weaker, and is mended.** The filling ends 5 s after its last put, and the 5 s in which nodes must refuse writes began only then, which made 10. They now begin at the last put, and the tests pass. |
| `TestARestoreSaysWhenItBringsDeletedRowsBack` passes `--keep-retention` | As strict. Its assertions are the same, and `TestARestoreLeavesRetentionOffAndNamesWhatItUndoes` covers the new default. |
| The two tests in `test/kafka/order_test.go` that cut a record short | As strict about order: the same answers and rows. The batch now fails before its table is looked up, so a failure after that, for too many values, has no such test. |
| `test_bad_records_become_rejects_and_fail_no_batch` | Stricter about bad records: no record may fail, where 99 could. **Weaker in one respect:** it was the only test in which a real producer had a batch refused as invalid and went on. A batch can still fail for its size, and in CI only the simulator and hand-made requests go on after a failure. |
| `FuzzRecords` | Stricter. It demands each value's very bytes, tells a tombstone from an empty value, and no longer lets a parse fail. |
| `TestControlMessagesOvertakeRowsAndAreNotDroppedForThem` and `FuzzReadFrame` | As strict. The load and the expected order are the same. The first no longer passes its frames through the wire's format, which the new tests of a whole mesh do. |
| `TestDeletingOneOfTwoAlternatingDepotsDisturbsNoOne` | It skipped under the race detector, without need. It now runs there with every assertion, in 76 s. |
| `21-ordered-write-whose-first-never-comes`, and the bound on waits | Stricter. The answer is due after 11 s and not 21, the turn must still stay put for as long, and no attempt is excused from the 15 s any more. |
| `bug-a-slow-upload-outlives-its-name` | As strict. Only the origin differs. A patch shows that it fails without `Covers`. |
| The planted bug `OriginsEpoch` | **Weaker.** It is now another and coarser bug, which gives every forwarded entry the holder's epoch. The old one is back as two patches to the shipped code. A written script and the drawn ones must each catch it. |
| The tests of store health | As strict, and a lost store must be noticed in 4 s and not 5. Reads that hang while PUTs work are now demanded to make a node unfit, on purpose. Throttling, and reads that succeed, had no test. Those have tests, and one found a bug. |
| `TestLookupsAreBoundedAndHangingOnesStopNoOtherTable` | **Weaker.** Exact counts became ranges, and it passed without the rule that its name states. It demands that the first table gets about half. `TestEveryTableGetsALookupAndNoDroppedEntryDoes` fails without the rule. |
| `TestARepeatIsNotAnsweredFromATableThatHasLostTheName` | As strict. Its cases of a name that leads elsewhere and nowhere are one case now, a drop, and it also demands that nothing is answered before the check. Two patches show that it can fail. |
| `TestAnUnreachableStoreIsReportedAndAnEmptyOneHoldsTheCatalog` | As strict about one look. That looks are repeated is now the machine's work, which its own tests and `TestStoreBackWithAnEmptyDisk` cover. A patch shows that reads are probed at rest. |
| `TestASuccessorHasPrefetchedWhatItsFirstWriteNeeds` | Gone rightly, with a feature that no promise needs. A new holder now has to read the store, and `TestATakeoverDoesNotWaitForTheWholeIndex` bounds how much. |
| Classic turns under the slowest catalog | The draws are as strict as at first. But **the system still failed** the case for which they had been narrowed, 24 nodes at 490 ms, which the draws hardly ever reach. The system was fixed, and that case is a script. |
| `TestEachNodeNoticesThatItHasLostTheStore`, and the stuck table under the race detector | Restored to what they first were. |
| The simulator's recovery after seeds 2176 and 9469 | The original test was wrong, and its replacement **weaker**. See below. The replacement is stricter. |
| The model: clearing what can never be read again | As strict. Only a stopped node's state, messages that no step can take, and numbers that no comparison can tell apart are cleared. Each guard's search must still fail. |
| The model: `EXTRA_CLAIMS=1 EVICTIONS=1 WRITERS=6` | Restored, without hash compaction. It was read and not run again. |
| The model: `DISSENTERS=1 EVICTIONS=1` | The split by victim loses no run. Two parts need no `PROMPT_ACKS`, and now hold without it, in 6.7 and 2.2 million states. **The third is weaker, and stays so:** `CUT_OFF` leaves the victim's last steps unchecked beside a dissenter, and without it that part passes 144 million states. It still fails without `holder_gone`, `origin_compare`, `alive_compare` or `defer_holding`. |
| The model: `head_compare` is shown by a late swap, and not by a handover | **It was weaker, and is mended.** The holder now always heard of a handover, so no search had the compare catch one that it had missed. `SILENT=1` brings that back, both with the guard and without. |
| The model's other guards in `group.pml` and `drop.pml` | As strict. Each that went has a successor for the rule that replaced it, and a fault may now cost one refusal and not two. `stale_repeat` takes the place of `confirm_duplicate`, and `answer_waits_for_check` covers the stale copy that `drop.pml` leaves out. |
| `TestAProducerGoesOnWhereverItsEpochHasGotTo` | As strict. The rows and their order are the same, and each answer is still exact. A batch whose epoch has jumped is now asked for again first, because a held-up copy looks just like it; the model fails without that. |
| The simulator: a stream's attempt may land after `Superseded` | The check was wrong. Under seed 537 a forward was sent twice, and the answer to the first arrived after the second had landed. The door turns that answer into "send it again". Any failure that a producer does hear of still fails the run, unless the batch is too large. |
| The simulator: a landing in an erased table does not count | The check was wrong. Under seed 6670 a batch landed again after its first table had been erased, which docs/kafka.md has always allowed, and so it is in one version. **The check of order had become weaker than it need be,** since a landing in such a table hid the earlier ones in others. It now looks at every table that still exists, and 10,000 seeds pass. |
| `TestGateLetsInMoreOnAFasterNode` | Restored, with the same figures. It fails if the queue may be 500 ms long. |
| `TestGateTakesABurstButNoStandingQueue` | Restored only for a gate that has seen writes finish. **With a new gate, as at first, it fails:** that takes a queue for 2.75 s and not 250 ms, because `TestSlowIsNotOverloaded` demands that a node can start on a slow store. A new test pins the 2.75 s. |
| Admission's other tests, and `flood` | As strict. Constants became the same numbers, and `flood` demands its 429 again. |
| `TestAQueueToBeReadIsRefusedOnceItStandsButNeverWholly` | As strict. It pins one refusal in eight as exactly as it pinned one in two, a change that was [measured](r3-4-connections.md#floods). Its other three demands are the same. |
| The fake of package `httpapi` | As strict. It has the real account, and three tests fail if that keeps a write. Its own bound is now for one body, which is all that any test used. |
| The ported tests of package `upload` | As strict. Their figures are the same or follow the bulk packs, and `TestAFullPackDoesNotWaitToGather` still fails without its rule. What they demanded of `StoreFailed` is now demanded of package `machine`. |
| `TestLargeWritesOnASlowLinkGetNoSmallOneRefused` | It is new, and demands no refusal. **It only prints the p99,** which more than doubled in four of nine runs. The model and `make neighbours` assert that. |
| `TestOneTokenTakesEveryConnectionOfBothDoors` | Its wait for a full node was wrong, since it watched one door, and its assertions are the same. **But the wrong wait had shown a real delay, which is not fixed:** 9,000 bodies that timed out at once made the depots' p99 six times as long. No test aims at that. |
| `TestATLSRecordCostsNothingUntilItIsWhole` | **It was dropped, and the system is weaker.** Half a record now counts against the strangers' 128 MiB, so of 2,500 clients that are each in the middle of a full one, some are closed. Before, that memory was not counted at all. `TestClientsInTheMiddleOfATLSRecordAreNotPushedOut` demands that 1,000 are not, and fails at the old price of a byte. |
| The other ports to package `door` and the new server | As strict, but for what they demanded of parking and of the bypass, which are gone. `FuzzServer` is stricter, since it compares whole answers. |
| `FuzzMachine` of package `member` | As strict. It plays the same events, each answer now after its request, and every step must also keep the new invariants. No peer can send those answers. |
| The simulator's `relieved`, and the uploader 40 ms away | Restored, with the first load, the 350 ms and the 70 ms. Both tests fail if a slow node stays fit, and if it stays the uploader. |
| `TestRollingUpgradeUnderLoad`, and the count of alerts | As strict. Every format is one higher, and a restore is checked too. There are ten alerts, and all ten must fire. |
| The independent check's `storeless` | **Not restored.** At first a node that alone had lost the store had to refuse its very next write. It has 5 s, since its peers make such a write durable, and `one-storeless` kills every node to show that. If no node has the store, the next write must still be refused. |
| `TestAnExpiredStreamGoesOnAndDoublesNothing` | As strict. Every answer is still exact, and the rows are still read back after the repeats. It demanded that an old producer's first batch on a connection be asked for again, which was [a bug](2-bugs-found.md#round-3). Three such answers must now be acknowledgments. The one batch that follows a gap must still be refused first, and the rows are the same. |
| The independent check's uploader | As strict. The rank is the one in docs/how-it-works.md and in the code. It had to be the oldest member, and seven scenarios stopped when that one held a turn. The holder and the uploader are now different nodes on purpose. The check still names one node exactly, within the same time: the oldest of those with fewest turns. |
| The independent check's `slow-roles` | As strict about each case, and it adds a demand: the last victim stops counting as slow within 15 s. **No case now has one node recover while another turns slow,** which had happened only by chance. Before it makes the next node slow it now demands that the last has recovered, which it once did in the middle of the next case. The delays and the 5 s are the same. |
| `TestAQueueToBeReadIsRefusedOnceItIsLongButNeverWholly` (b8dd104) | It replaces `…OnceItStands…`, whose rule is gone, and is as exact about the new one. A queue of just under 3 s must cost no refusal, where 120 ms cost one in eight. One of 5 s must cost 7,040 of 8,000, and not 7,000. It fails without the floor of 48 writes. **The 3 s are pinned only from below:** the package's tests pass with 4 s. |
| The tests that lost their variant with eager packs (40c3b60) | That variant went with its code. The fault tests, the power cuts and the seeds keep their faults and assertions, and all now run the way that ships. **But `TestRequestsDoNotPileUpAtAStoreThatHangs` had become weaker.** If a store that is behind is not asked last, it failed in seven of eight runs, and now in one of eight. `TestAStoreThatIsBehindIsAskedLast` is new, and depends on no timing. |
| The ports to one type for each message and event (up to 3097739) | As strict. No test was dropped, no figure or expectation changed, and the planted patches plant the same bugs. The simulator's notices of fitness no longer pass through bytes, but there is no conversion left to get wrong. |
| `TestWatchingANodeDie` says "4 of 5" | Stricter. "4 of 4" was the bug. It now also demands the warning colour and the dead node's tile, and still that no member's link or table's cell names that node. |
| Three cases of `TestInference` expect `json` | The old errors are no longer wanted, and the new answers are as exact. **One had also pinned the line number of an error beyond the first batch.** A new case does that again. |
| `TestEveryNodeJudgesAWriteByTheNewState` | **It was weaker, and is mended.** An earlier name is now taken, so the row had both names. But a node with the old columns refuses that row too. The test now demands the reason that only the new columns give. |
| The draws of `TestEveryReadAgreesWithTheModel` | As strict. It has no regression seeds, since each bug that it found has a test of its own. The four [planted bugs](r2-1-model-based-test.md#the-test-of-the-whole) that it caught fail 7, 7, 23 and 6 of its 32 seeds, where they failed 8, 8, 23 and 3. A new one, in which `is.null` skips the files from before a column, fails 2. |
| The judge of `TestDropsAndRenamesUnderLoadAndFaults` (cefae1d) | The load and faults are the same, each old demand has a new one, and it allows fewer statuses. **It was weaker in one way, and is mended:** had the table `steady` vanished from the list, none of its writes would have been checked. |
| `TestRetentionTakesOnlyOldRows` erases within 120 epochs | As strict about which rows go. It can no longer demand that their file goes without erasure, since rows from before a rule must now stay. `TestATableAtSteadyLoadStaysLevel` still demands that of later rows. |
| `TestARepeatIsADuplicateAfterItsVersionAndAColumnAreGone` sets its rule first | As strict. It still waits until the write's version has been trimmed, and demands the same answer. |
| The clients of `TestSeedsWithEdits`: no `lastField` | The model was wrong. It expected a refusal for a field that neither its own entry nor `remove.Edit` sends. An engine's rows have no unknown fields, so an added column does them no harm. |
| The same: a node that is not ready refuses an edit | The model was wrong. `remove.Edit` made that check from its first commit on. Without it seeds 27, 244 and 345 were run again: each drains a node, and gets an unknown outcome. The limits and seeds are the same. The system was changed beside it, rightly, to refuse parts once a drain has begun. **The model sends the question after a conflict as a new request,** so it does not show that a real one can get a 504 if a drain overtakes it, which is a true answer. It also excuses a conflict once the name is forgotten, which was [a bug](2-bugs-found.md#round-3). |

### Recovery after seeds 2176 and 9469

The original demanded every write within 15 s, at the model's slack pace. It was run again. It passes 10,000 plain seeds, but fails the script that 2176 once drew,
and 12 of 10,000 seeds with deletes. In the two that were traced, the model sets the pace. It frees a tail of about 9 three times a second, and
a client that is rightly refused waits up to 4.5 s, with its whole stream behind it. In 2176 the cluster has nothing to do for the last 3.5 s.

But `TestRecoveryWithSlackCheckpoints` allowed 15 s from each acknowledgment to the next, and so any time in all. Now each write has the original 15 s, and its clock stops only while its
table's tail is full, its predecessor has not landed, or its client backs off after a full tail. Where none of that happens, it is the original test. It also plays the seeds with deletes, and
the two scripts themselves, which their seeds no longer need to draw.

A second reader found this stricter than the test before it, whose 15 s between acknowledgments remain beside the new clocks. **It is still weaker than the original,** for the reason above:
a write behind a full tail has no limit of its own. The back-off is also excused broadly, for any write with no attempt under way within 4.5 s of a full tail, whether or not that write was refused.
`TestSeeds` keeps the plain 15 s, at the quicker pace.

### What was still weaker after that

| test | what was done |
| --- | --- |
| Recovery after seeds 2176 and 9469 | A write's clock now stops only while the model alone can move it on: that very write was refused for a full tail and its client backs off, or the tail is full and no checkpoint is on its way. A write of a stream stops only with the one before it, so a whole stream has 15 s, and the time that the cluster takes over checkpoints counts. |
| The independent check's `storeless` | The first test took a 200 for a lie, which it was while each node uploaded for itself. To refuse that write now, a node would have to ask the store for every write. So the write is sent again, as origin, uploader and holder and under both kinds of cut, and all nodes are killed straight after its answer. Every 503 is now due within 5 s, where it had no limit. |
| The independent check's `slow-roles` | It was wrong. It demands one uploader for 5 s, but that is the node with fewest turns, and the workload first writes to the fourth group about 12 s after the restart. On a busy machine this fell into the 5 s, so the new uploader got that turn and passed the uploads on, once. Each case now begins when four nodes hold one turn each, which is a new demand. The delays and limits are the same. |
| `TestGateTakesABurstButNoStandingQueue` | It runs on a new gate again, with the first figures, and also on a used one. The port had released its writes as failed, so a new gate learnt nothing from them. Now one of them lands. |
| `TestAQueueToBeReadIsRefusedOnceItIsLongButNeverWholly` | It pins the 3 s from above too, and fails with 3.001 s. |
| `TestClientsInTheMiddleOfATLSRecordAreNotPushedOut` | It has 2,500 clients. That failed, and the system was changed: a byte is charged twice its size in TLS, and twice more once it is passed on. |
| The number of cores | `TestAProcessThatFillsItsCoresGetsAllOfThem` takes a running process from one core to 32. Only its use of the CPU is made up. |
| The model: `DISSENTERS=1 EVICTIONS=1` | The third part holds without `CUT_OFF`, in an exhaustive search of 202 million states. That takes 38 GB, so it is `make model-whole`, and `make model-deep` keeps the smaller search. Hash compaction would take 8 GB, but missed 5% of the states. |
| The simulator: a Kafka connection's batches stay in order | The model was wrong. Under seed 763 a node that woke from a pause read one connection's batches out of order, which TCP does not allow, and one landed twice. No check changed. |
| The simulator: a node takes no edit while it stores 64 parts | The model was wrong. Under seed 3431 a node woke with hundreds of edits, and went over the budget within 70 ms, before any count could be reported. A real node works on four at once. No check changed. |
## Three changes that came with dirty data and engines' commits

Each was read by an engineer who did not make it.

| commit | change | verdict |
| --- | --- | --- |
| e204777 | The paused engine's proxy holds DuckDB's repeat of a commit too. | Stricter. Before, the repeat landed while its view was still good, so the refusal that the test is about was never reached. |
| 588d84e | The aged tables' clock goes to epoch 8,000, not 6,000, before a round of erasure is expected. | It follows a deliberate change: removed rows now stay for a whole period. The deadline is 20,160 epochs, and the tests of it are unchanged. |
| 1ac8e2a | A row with two names of one column must be refused for that reason on every node. | As strict as the original, whose old name is no longer an error. |

## Six replacements, checked

An engineer who made none of them read each one.

| commit | verdict |
| --- | --- |
| 0518571, e9dcf46, 06108aa | Each is stricter than what it replaces. What they still do not demand is in the table at the top. |
| 8da2c42 | The test was wrong: it called a documented move of the uploader flapping. It now waits for its precondition, fails without it, and has the same limits. |
| ecf62e8 | The simulator was wrong, since TCP keeps a connection's order. No check or draw changed. |
| 777f68f | This changes the workload of a sweep that had failed. The old one had a node store hundreds of edits at once, which no real node can: it works on four. The new one allows 64, so it still covers all that can happen. |

## One test gone, and one skip

- `TestAWriteThatIsHeldBackIsNotSentToTheSharedUploader` went with [its rule](r3-2-account.md), which a fault test showed to be wrong.
- `TestLargeScatteredDeletesLandBesideAStreamOfSmallOnes` is skipped under the race detector, where it took 174 s. CI runs it without the detector.

## Round 4

| test | what changed, and why | independent check |
| --- | --- | --- |
| `TestJoining/takeover`, `takeover-with-a-stuck-node`, `our-side-takes-over` | The other evicted node now has its address in its heartbeat record, since that is how nodes outside find each other. The limits and expectations are the same. The planted bugs of the takeover were ported to its new rule. | As strict: one line of set-up was added, and no limit or expectation changed. Each ported patch still breaks the rule that it names. |
| `testLoadOfFilesThatLookAlike` | It demanded that a look-alike in another folder add nothing and exit 0 while the first file was still there, which was the bug. That must now fail, and a file that is really moved must add nothing. | As strict: the row counts and the case of a moved file are kept, and a copy must now be refused. It fails with 08d015a. |
| `TestRowsCarryOnInTheSameVersion`, `TestFollowCarriesOnFromInsideAVersion` | They demanded that the client resume by a count of rows, which was the bug. They now demand the same rows by `from_row`. | As strict: both still demand every row once and the exact requests, across the same breaks. A break in a follower's first read is now covered by `TestTheClientResumesAtTheSameRowWhateverIsDeleted`. |
| `mixed-history-checker-catches-forgeries` | The forgery of a stale scan no longer picks a scan that asked for an old snapshot. The test was wrong: such a scan is right at any time, so nothing was forged and the judge was rightly silent. In three records, all 5 such scans went unreported and all 14 others were caught. The same report is demanded. | As strict: the judge tests only scans without a version for staleness, and the forgery of a stale read already had this condition. |
| `TestTimeTravelShowsAMomentCloseByOrFails`, `TestDuckDBGetsAnErrorForAHeadLongAfterItsQuery` | The backdating that they tested [has gone](r4-31-duckdb.md), and the second with it. The first now checks DuckDB's log under every seed, and allows it no error of time at all. | Stricter: the other engines' log is now checked under every seed, and DuckDB may never find fewer rows than the table had. The removed test asked for an error that only guarded the backdating. |
| `test_time_travel_shows_a_moment_close_by_or_fails` | DuckDB must now give the exact rows or fail. It is no longer asked to answer for two times at which the only snapshot is 1 and 30 s out of date. | Stricter on answers, and it asks for two answers fewer. No exact answer exists for those two times, and P67 allows a failure. The idle table must still answer four times, so DuckDB can't pass by always failing. |
| `TestDuckDBIsToldThatTheHeadPrecedesItsQuery` | It asks for the same of the new log, entry by entry. | As strict: the head's entry in the log still precedes the query through its stand-in, which must have the head's files. |
| `test_time_travel_to_before_a_table_was_emptied_fails_if_no_snapshot_has_its_rows` | DuckDB must still fail, now with its own message. | As strict: only DuckDB's expected words changed, and both reads must still fail. |
| `TestOnlyWritersArePinned`, `test_a_pin_works_on_any_node_and_dies_with_its_token`, `test_engines_paused_past_their_pins` | They asked that a pinned load hide an acknowledged write, which [was the bug](r4-31-pins.md). They now ask that it show it. | They asserted a breach of P4. As strict: a pin must still be given only to writers, list the first snapshot on another node, die with its token, and refuse a lapsed delete. |
| `TestAPinMovesOnEveryPeriodAndKeepsItsFiles`, `TestAPinKeepsEachViewForAWholePeriod`, `TestAPinWaitsForAClientThatIsOneViewBehind`, `TestACommitMovesOnlyItsOwnPin` | Pins no longer move. The first three give way to `TestAPinnedLoadShowsTheNewestVersionWithItsViewAsAnAncestor`, and the last is now `TestACommitIsShownOnlyToItsOwnPin`. | The three tested only when a pin moves. The new one reads the files in every epoch of a view, and `TestAViewLapsesBeforeItsFilesGo` still reads the pinned view's. The last is as strict. |
| `TestAViewLapsesBeforeItsFilesGo`, `TestCommitsThatCannotBeRebased`, `TestNoTextOfAForgedPinGetsIntoAKey` | They expected a 409 for an append, which [must never get one](r4-31-appends.md). They ask for it for a delete, and the first two also that an append is let through. | They asserted a breach of P7. As strict: every refusal is still demanded, in the same epoch and words, of a delete. |
| `test_a_commit_for_older_columns_is_right_or_refused` | It is now `test_a_commit_for_older_columns_lands`, and accepts no 409. | Stricter: one of its two outcomes is no longer accepted. |
| `TestRoll`, `TestRollRefusesAStoreThatIsOlderThanTheBackup`, `TestARestoreDoesWithoutALookupIndex…`, `TestTheRestoresOwnVersionHidesNoLostDrop`, `TestARestoreNeverGivesAnIDAgain` | Two rows of `TestRoll` demanded that a restore go back past a lost file or pack, which was the bug. `loss_test.go` replaces them. The others call the new functions, and expect a refusal or give `AcceptLoss` where something is lost. | As strict, by an independent check. Where rows were given up, a refusal is demanded and then more rows than before. The abandoned history of `TestRoll` now has a restore's incarnation, as any real one has, and must give the same result. |
| the tests of restores in `test/removal`, `test/alter`, `test/kafka`, `test/upgrade`, `test/operating` and `server/node` | They lost versions by `restore --overwrite` of a sound catalog, which now keeps them. They now empty the catalog first, and give `--accept-loss` where something is lost. | They demand the same words and rows, and `TestRestoreBringsBackTheTail` also the refusal. An independent check found no assertion changed. The helper of `test/removal` always accepts a loss, so it can't notice a false refusal; `test/alter`, `TestRejectsSurviveCompactionCollectionAndARestore` and the moves of `random-damage-costs-only-what-was-lost` do. |
| `TestAfterALongFreezeANodeRefusesKeyedWritesForASecond` | It went with its timer, [which was the bug](r4-29-repeat-outlived-its-key.md). `TestRulings`, `TestRequestsThatLayUnreadKeepTheirEpoch` and `TestSeedsWithLateRequests` test the rule that replaces it. | Stricter: the sweep demands that nothing lands twice however long a request lies, and its planted bug must be caught. |
| the simulator's model of a manifest | It forgets keys after `KeyEpochs`, as the real one now does, and its key has its epoch. `TestSeedsWithLateRequests` lets that many epochs pass. | As strict: it follows the real constant, and the sweep must reach attempts that come too late. |
| the scripted server of `client/client_test.go` | It answers the `OPTIONS` before a first write outside its script. No assertion changed. | As strict: the scripts and what is demanded of them are unchanged. |
| the cluster of `test/readers/test_model.py` | It is started again with longer epochs, which now needs `--change-settings`. | As strict: only the flag was added. |
| `TestMaintenanceRaces` | It demands that a key is kept for `KeyEpochs`, which is stricter. Its storm is longer by as much, so that some are still forgotten. | Stricter: a key may be missing only 48 epochs later, and the storm still lasts 16 epochs beyond that. |
| `FuzzServer` | Where net/http serves on after a request with two lengths, or with chunks in HTTP/1.0, ours may stop. | It asserted the bug. All answers up to that request must still be alike, and `TestNothingIsServedAfterARequestWhoseEndIsAmbiguous` says which requests those are. Checked: the server alone judged which requests may end a connection. The fuzzer now also demands a `Transfer-Encoding` in the bytes, and that test shows that a plain chunked request keeps its connection. |
| `inWorld` in `read/follow` | It asks the feeds' memory how much is held, where it tried to take all of it. | The semaphore became a `limit.Limit`, and both say that nothing is left. Checked, and as strict: any byte that is still held fails it. |
| `token_only` in `test/readers`, `token` in `test/alter` | They leave `tables` out where they sent null. | Null is now refused, and they get the same token as before. Checked, and as strict: no assertion changed, and an empty list is still sent as it is. |
| `TestEditsAgreeWithAModel`, and the checker's replay of deletes in `bench/history` | The model demanded that a delete of an updated row lands, and now demands the conflict. The checker let a delete leave the rows of an overlapping write, and now does not. | Both allowed [the bug](r4-31-deletes.md), and nothing else in them changed. Checked. Stricter: the checker demands every matching row, and the model demands the conflict exactly where a row was updated. That conflict breaks P7, and `engine-delete-of-an-updated-row-gets-a-conflict` now shows it. |
| `TestCheckpointsGoOnWhenOnlyTheOwnerHasLostTheStore` | It no longer demands that the owner stay the owner. `TestAStandbyStepsInForAnOwnerThatCannotStoreACheckpoint` demands that, with the same limits. | Keeping such an owner was the bug. The standby is still tested, under a fault that no probe shows. Checked. As strict together: the first has its old fault and its 30 s, and the second has the dropped assertion. |
| `test/upgrade` | It expects formats 4 and 5, where it had 3 and 4. | It goes from this release to a rehearsed next one, and this release has a new format. Checked. As strict: only the numbers changed, and `--accept-loss`, which has its own row. |
| `TestADroppedTableGoesInTimeAlthoughEpochsRunLate` | It passes the length of an epoch to `keptEpochs`, which now takes one. | It demands what it did. Checked independently, and accepted: the old call no longer compiles, the argument is the length that the function used before, and every limit is the same. |
| `TestEachChangeOfTheSettingsEndsAnEra` | It expects an era for each of the three changes, where two of the same length were one. | Joining them [held erasure off](r4-30-longer-epochs-erased-early.md). Checked: it is right, and as strict. It still compares the whole calendar, and the time that it adds up to is the same. |
| `TestARestoreCountsOnlyTheEpochsWhoseLengthItKnows` | It leaves the note that a node leaves when it shortens the epochs. | Without one, the restore now knows their length. It demands what it did. Checked: it is right, and as strict. A node leaves the note before the change can land, and the next test in its file demands the count without one. |
| `startIn` in `test/alter` | Its nodes have `--change-settings`. | Three tests start a directory again with other epochs, which now needs that flag. They demand what they did. Checked independently: only the flag was added. |
| `TestARevokedTokenStaysRevoked`, and the simulator | The first checks the error that `Notes.Revoked` now returns. The simulator has an option for stamps, which its existing runs leave off. | [Stamps](r4-30-catalog-rolled-back-by-a-moment.md). Checked. Stricter: one more error is checked. Without the option, the simulator's gate, packs and random draws are as before. Its new poor links excuse a side only in the new scripts that have them. |
| `internal/table/batch_test.go` | `StampedDigest` has one more argument, which its calls give as false. Rows were added for true. | The pinned digest and the earlier rows demand what they did. Checked, and as strict: the pinned digest and every earlier row are unchanged. |
| `commit-rows-expire-by-senders-clock-alone.patch` | It follows its line again, which now [spares an upgraded sender](r4-31-suspicions.md). | It takes out the same rule, and the same test must catch it. Checked independently, and as strict: the planted line is unchanged, and `TestRulings` still fails with it. |
| `commit-rows-expire-by-senders-clock-alone.patch`, `commit-equal-values-a-lap-later-are-a-repeat.patch` | They follow their lines. The first [now applies only before format 4](r4-29-suspicions.md). | They take out the same rules, and the same tests must catch them. Checked, and as strict: each takes out its whole rule, and its test still catches it. From format 4 on the first rule no longer exists, and `TestAHoldersSlowClockHoldsNoExpiryUp` demands that. |
| `test_a_truncate_takes_every_row_from_before_it` | It demanded that a TRUNCATE lands while rows arrive at each load. It now demands a refusal that changes nothing, and then an empty table once they stop. | [Its requests are those of an overwrite that must spare those rows](r4-31-overwrites.md). That overwrite's test is no longer expected to fail. Checked. Stricter on rows, and **weaker on conflicts**: it now demands a 409 where it demanded a landing, which breaks P7. That demand lives on only as the expected failure `test_spark_replaces_rows_beside_a_depot[truncate]`, and only with Spark's cache off. |
| `TestTimeTravelShowsAMomentCloseByOrFails`, `test_time_travel_shows_a_moment_close_by_or_fails` | They allow no other moment. The second no longer demands an answer for a time at which a busy table had no snapshot. | [Those answers were wrong](r4-31-time-travel.md). Checked. Stricter on answers, and it asks three engines for two answers fewer, which had been out of date. P67 allows those failures. The idle table must still answer four times, and `TestAnIdleStretchIsNoGap` is unchanged. |
| `TestEnginesGetTheRealFieldIDs` | Its first row is checkpointed before the column is added. | A new column now [makes a base](r4-31-pyiceberg-filters.md), which copies the tail, and the test needs a file with the older columns. It demands what it did. Checked, and as strict: one line of set-up was added, and a file with the older columns is still demanded. |
| the length of the record in `mixed-history-checker-catches-forgeries` | It is 30 s, where it was 15. On a busy machine PyIceberg had made no scan by then, so there was none to forge. Every forgery must still be caught. | Checked, and as strict: the record only feeds the forgeries, which are unchanged, as are the reports demanded. |
| the planted bug `admission-early-writes-queue` | A test of the gate now catches it. The simulator's script did so only on some seeds, and no longer does on its two since membership changed. The script itself is the same. | Checked. The same patch is caught, now on every run. But the simulator's script no longer guards this rule, so only the gate alone is tested for it. |
| `TestAfterARestoreACopyOfTheStoreFromBeforeItIsRefused` | It runs the node itself, and demands that it ends with an error as well as the message. | The test was wrong: the node must end, and the harness failed it whenever it saw that in time. Checked. Stricter: it demands the same words, and a failing exit too. |
| `test_a_producer_that_starts_again_is_never_told_of_a_duplicate` | After a lost answer it demanded an unknown outcome. It now demands that the rows land. | [That outcome's repeat lost the rows](r4-29-former-table-swallowed-a-new-write.md). A new test demands the unknown outcome where it is still right. Checked. Stricter: it demands no duplicate and one row, where it accepted an error. |
| the `staged` files of `test/readers` | They lie in a token's folder, as every location does that a node gives an engine. Their names are the same. Garbage collection [no longer takes](r4-30-unchecked-deletes.md) other things under `staging/`. | As strict for engines: 08d015a's folders have the same shape, and the names and the deadline are unchanged. What lasting keys put elsewhere under `staging/` is no longer collected, and no commit can use it. |
| `check` in `test/cases/parts/_damage.py` | When its tables got retention rules, it stopped comparing a description's count of rows with a read. This change had no row. | It was weaker. The independent check put the comparison back, for a description and a read of the same version. |
| `store-snapshot-of-the-last-moment-takes-writes` | It waits 3 s before it asks whether the right disk is accepted, since an answer from before the nodes had looked passed it wrongly. This change had no row. | The wait is right, but made the limit 18 s. The independent check made it 15 s again. |
| 29 patches in `test/planted`, the simulator, and `test_engines_race_every_kind_of_statement_beside_a_depot` | The patches were ported to the changed code, and none was removed. The simulator knows the new outcome `Forgotten`, which a client is told as unknown. The race no longer lets a delete miss an updated row. These changes had no row. | As strict or stricter, by an independent reading of the differences. No script, seed or limit of the simulator changed. |
| `TestATornTailIsDropped` | In a header or a key it flips two bits, where it flipped one. In an object's bytes it still flips one. | It demanded that one flipped bit in a header of the last batch drops that batch, which [is the bug](r4-30-flipped-bit-in-the-last-batch.md). `TestAFlippedBitInTheLastBatchIsNotTakenForATornTail` now has those flips. Checked, and as strict: the same bytes are damaged, and the same keys demanded. Cuts and zeroed tails are unchanged. The new test flips every third byte of one header. |
| `TestWithoutAStampOnlyADropIsAcknowledged`, its planted bug, and the simulator's check of stamps | They let a drop be acknowledged without a stamp, [which is the bug](r4-30-acknowledged-without-a-stamp.md). `TestWithoutAStampNothingIsAcknowledged` takes its place. | The waits are the same, and a drop is now held to the rule too. Checked. Stricter: a drop must now end as unknown, with its version, and the simulator excuses one kind fewer. The sweep with stamps also left the race build, like the other sweeps, with the same seeds. The patch is still caught. |
| `TestAStoreThatMayHaveRestartedIsCheckedBeforeAnyChange`, and two planted bugs | It took a closed connection for a restart, [as the code no longer does](r4-30-store-restart-went-unseen.md). `TestAStoreThatMayHaveRestartedIsCheckedBeforeAnyChangeCounts` takes its place, and the patches follow the code. | It replaces the store behind a proxy, and covers deletes and absences too. Checked, and as strict for the bundled store, the only one that the old test had: the upload must fail and leave nothing. On another store it must fail, but may leave its object. Both patches are still caught. |
| `TestRowsExpireThoughTheHoldersClockIsBehind` | Removed with the retry that it tested. | That was [the second of two fixes](r4-31-suspicions.md) for one bug. `TestAHoldersSlowClockHoldsNoExpiryUp` tests the other. Checked. From format 4 on the other test demands more, since the holder may not wait at all. It is **weaker** at format 3: nothing tests a holder whose clock is behind, and that holds expiry up until the upgrade is finished, as at 08d015a. |
| `test_the_repeat_of_an_alteration_is_not_refused_after_a_later_one` | It is no longer expected to fail, has moved to test_definitions.py, and has five kinds of alteration. | [The bug is fixed.](r4-31-repeated-alteration.md) Checked. Stricter: the old rename is among the five, the columns must stay as they were, and another alteration must still be refused. |
| `test_a_stream_goes_on_through_compaction_and_idleness`, `test_a_stream_whose_snapshot_is_gone_fails_and_repeats_nothing` | Spark first runs a stream on another cluster. Their epochs, workload and demands are the same. | A stream must move on within 10 epochs, which there is 5 s. On a busy machine a new JVM's first batch took 4.2 s, and 8.9 s on one core. A warm one's took 0.8 s at most. Checked, and as strict: the warm-up touches another cluster, and no limit or assertion changed. It takes only the JVM's start out of the 5 s. |
| the judge of the mixed history | An engine's delete that gets 409 because a row was updated is reported under a name of its own. It also reports the verdicts that new faults note. | All that it reported is still reported, under the same promise. Checked, and as strict: the condition of the P7 check is the same, and only the finding's name differs. |
| `TestDamageIsNotTakenForATornTail` | It flips two bits of a header, where it flipped one. It demands the same refusal. | One bit is now [corrected](r4-30-damaged-log-record.md), which a new test demands for every byte of a header. Checked, and as strict: both refusals are still demanded, and one flipped bit must now cost no object. |
| `TestADuplicateOfItsOwnAttemptCountsAsLoaded` | Its node counts only POSTs as writes, and no longer all but OPTIONS. | `load` now [asks the cluster for its notes](r4-32-load-depended-on-its-machine.md). Checked, and as strict: the answers to writes and the expectations are the same. |
| `TestOldNotesGo` | Removed, as is the `XDG_STATE_HOME` that the cases' runner and `test/e2e` set. | `load` [keeps no files](r4-32-load-depended-on-its-machine.md) any more, and notes last as long as their table. Checked: it tested only the pruning of files that no longer exist. Without the variable, the other tests lose no assertion. |
| `test_last_sequence_counts_a_frame_in_pieces_once_it_is_whole` | It lowers the rows that one write may have, so that its frames still go in pieces. | `in_pieces` alone [no longer cuts a small frame](r4-32-a-frame-landed-in-two-forms.md). Checked, and as strict: it still demands `PartlyWritten`, so the frames do go in pieces, and no assertion changed. |
| `TestAViewLapsesWithARestore`, and two patches in `test/planted` | It required the 409 for an append across a restore that lost nothing, which is the bug. `TestAViewLapsesWithARestoreOnlyIfItsIDsMayMeanSomethingElse` takes its place, and the patches follow the code. | It requires the refusal of a delete after each kind of loss, and of an append whose column is lost. Checked. The old test asserted a breach of P7. The new one demands the refusal wherever an id may have changed its meaning, and both patches are still caught. |
| `TestKnownStallsAreExpectedToFail` | A script in `testdata/open` may also fail by refusing writes too late, and under any of twenty seeds. | [A new script](r4-34-attack-on-membership.md) shows that. The test demands only that the open bugs still show. Checked. It is **looser**: a script that stops failing under seed 3, or fails by another of the three rules, goes unnoticed. It guards no promise, so this can only keep a fixed bug on the list. |
| `Record.Stalls`, the verdict of the benchmark and the fault tests | Time in an outage is charged to no other fault. | [The check was wrong](r4-34-bench-blamed-the-next-fault.md). The limit is the same, and a stall before or after the outage still counts. Checked. The same where there is no outage. Where there is one it is looser, and rightly: P5 and P72 each give 15 s, before the outage and after it. Its new test shows that both still count. |
| `lost_indexes` in `test/cases/parts/_errands.py` | After it had found that a lost empty run is never rebuilt, it spared runs of up to 1,000 bytes. This change had no row. | It was **weaker**: the errand was right, and its workload was changed to pass. It also spared the runs of a few writes. The independent check undid the change. |
| the judge of the mixed history, on an engine's files | It accepts a 400 for files that do not exist, if the engine may have put them into an old or empty store before its first try. | The judge was wrong: engines write straight to the store, so those files are really gone (seed 43101). The commit must still never land. Checked. It is looser, and rightly: it excuses only a 400 with those words, and only if a wrong store was up between the engine's load and its first try. A refused commit that lands is still reported. |
| The case `kafka-plain-producer-reordered-when-a-node-joins` | It demands order of all records that landed, and each acknowledged one once. It used to demand order only if no record had failed. | Since [its fix](r4-29-plain-producer-reordered.md) some always fail, so it could not fail. It is stricter, with the same workload. Checked. Stricter: order is demanded in every run, and so is each acknowledged record, once. It also needs 1,000 acknowledgments from the time of the joins, so it can't pass on nothing. |
| The script `a-pausing-member-makes-two-majorities-seem-equal` | It moved out of `testdata/open` unchanged, and must now pass. | [Its bug is fixed](r4-34-attack-on-membership.md). Checked. Stricter: not a byte of it changed, and it must pass in every mode. |
| Three patches in `test/planted` (`machine-outage-…`, `machine-undelivered-…`, `stamps-lost-pack-…`), and Spark's helpers in `test/readers` | The patches follow their lines. The helpers have an option for two settings, which earlier tests leave off. These changes had no row. | As strict, by an independent check: each patch takes out the same rule, and is still caught. |
| `test_the_readme_works` | Its steps keep Go's caches, which they lost with their own `HOME`. Their limit of 120 s is the same. | They spent most of it on compiling what the first terminal had just built, and on a busy machine ran out of it. Checked: the steps, their limit and what they must print are the same. They are no longer tried with empty caches, which a reader who has run the first terminal does not have. |
| The case `readers-of-every-kind-see-an-unstamped-version` | It looks for a second append in the history, where it looked for version 2, which may be a checkpoint. This change had no row. | As strict, by an independent check: the write is seen whatever its version. |
| `awaitGone` in `test/removal` | If an encoded copy outlasts the last plain one, it looks again until the same limit. | It failed at 26 s of the promised 36, since it demanded that encoded copies go no later than plain ones, which nothing promises. Checked independently, and as strict on the promise: the limit, the workload and both searches are the same. |
| `TestRestoreBringsBackTheTail`, `TestANodeThatSleptThroughARestoreStartsAfresh`, `TestAProducerGoesOnAfterARestoreThatLostSomeOfItsBatches`, `TestARestoreSaysWhenItBringsDeletedRowsBack`, `TestARestoreKeepsAnUpdateInItsTailAndWarnsOfALaterOne`, and the users of `restore` in `test/removal` and `loseCatalog` in `test/alter` | They damage the version log when they lose the catalog, and some stop their nodes first for that. No demand has changed. | They test what follows a restore that loses versions, which [now takes that second fault](r4-30-lost-catalog-costs-the-last-writes.md). Checked, and as strict: no assertion, limit or workload changed, and rows and stamps stay whole. The helper also blanks the notes of creation, which were empty before. These tests say nothing of the log, not even those that lose nothing. A second check agrees. |
| The case `random-damage-costs-only-what-was-lost` | After a lost or old catalog it demands every row, delete, column and name of a write. It used to excuse all that came after the last checkpoint. | Stricter, with the same seed and workload. Checked: it draws the same numbers, and excuses as much as before after a lost object, and nothing after a lost catalog. The names that it repeats at the end are producers', not keys. It still allows a needless `--accept-loss`, except in a move. A second check agrees. |
| The planted bug `backup-staged-table-is-restored-as-live` | It patches `table/log.go`. | The same line has moved there. As strict, by an independent check: the line, its change and the test that must catch it are the same. |
| The planted bug `stamps-lost-pack-makes-the-store-old` | It follows its line, which [has moved](r4-30-store-snapshot-behind-a-late-swap.md). | The bug and the test that must catch it are the same. As strict, by an independent check: it is the same step of one revision, in the same search for a stamp, and the unchanged test still catches it. |
| The case `store-snapshot-passes-behind-a-late-swap` | It is no longer expected to fail, and its comment no longer calls the gap admitted. | Its bug is fixed. Its code is the same. Stricter, by an independent check: only the comment differs, and a failure now fails CI. |
| The harnesses of the cases and of the independent check | Both start, signal and cut off parts through `test/cases/processes.py`, and nine cases take their tools from `_durability_parts.py`, of which they had a copy. | Each had the same code. No limit, timing or workload changed. As strict, by an independent check: every tool of the nine cases is the same line for line, and both harnesses keep their limits, their steps of polling and their checks. The independent check now heals with `nft flush ruleset`, so a heal without a cut is no longer an error; a cut that fails still is. Its parts get a session of their own where they had a group, and the cases now know a part by its start time too. |
| The case `swap-after-a-store-snapshot-lands-without-its-pack` | It is no longer expected to fail. It sets its client up with `rollback.GuardRestarts`, as a node now does, where it had a copy of the node's earlier lines. | [The fix](r4-30-swap-across-a-store-restart.md) needs the start's id, which the copy did not pass on. Its steps and its verdict are the same, and it fails without the note. As strict, by an independent check: only the set-up differs, it is the node's own, and with the note taken out the case fails as before. It shows only that the catalog refuses the swap, since it has no holder; the holder's look has tests of its own. |
| `TestLargeDeletesThatOverlapCountEachRowOnce`, and one test in `mistakes_test.go` | They no longer wait for a checkpoint at the head to be archived. Every earlier version must be, within the same limit. | If the checkpoint had landed before they looked, they waited for what never happens on an idle table. One failed so on a busy machine ("archived through version 42 of 43"). Checked independently: the tests were wrong, and are as strict. A checkpoint adds and removes no row, only one at the very head is spared, and every delete and expiry must still be archived before the same checks. |
| Five planted bugs in `member`, and `member-successor-counts-as-its-predecessor` | Nothing. The five follow lines that [have changed](r4-34-fresh-seeds.md). The last is now played with CI's 50 seeds and not three. | Only seed 20 catches it, and that was so before those changes. Checked independently, by reading, and as strict: the five take out the same rules, and the sixth must still be caught. |
| `TestStrangersWithLargeHeadersPushOutOnlyEachOther` | It looks whether a connection is closed after every 50 strangers, where it looked after every 10. Its limit and what it demands are the same. | Its own looks of 100 ms took 7 s of the 15 that it allows, and on a busy machine its TLS handshakes took the rest. Checked: its limit and its assertions are the same, but it was weaker in one way. Its looks had left time for at most 1,500 strangers for each connection, and now for 7,500, so a budget five times too large could pass. It now stops sending at 1,500, and is as strict as before. |
| The two tests of `test/sim/known_test.go` | Each is skipped only if its run breaks the rule that its bug breaks, and fails for any other error. | They are new in this round, and took no test's place. But they were **too loose**: a lost write, or a script that could not be parsed, would have been skipped too. The fourth check made this change, which only adds ways to fail. Stricter, by an independent check: the scripts and seeds are the same, the first script has only one expectation, and all three runs are skipped for the very bug that they name. One looseness is left: a skip at seed 1 leaves seeds 2 to 10 unplayed, as before. |
| `test_time_travel_shows_a_moment_close_by_or_fails`, `TestDuckDBIsToldThatTheHeadPrecedesItsQuery`, `TestTimeTravelShowsAMomentCloseByOrFails` | Nothing, in the end. | A fix for a slow clock had excused DuckDB from answering in the first, and changed the others to match. An independent check found that **weaker**, so [the fix was undone](r4-31-duckdb.md) and all three are as they were. |
| `TestAViewLapsesWithARestoreOnlyIfItsIDsMayMeanSomethingElse` | A delete passes after a loss of unknown rows, and a new row has it lapse after a lost object. | That refusal [was the bug](r4-31-commits-across-a-restore.md). Right, by an independent check: that row loses nothing of its view, and every row that does still lapses. The refusal had also covered a second restore, which now has a rule and a test of its own. |
| Five of the engines' expected failures, and the case `engine-delete-across-a-move-gets-a-conflict` | They must now pass, and those of `test_known_issues.py` have moved out of it. Those with a kept DataFrame wait for the report of its scan. The one for a large table allows an error until its files are renewed, and has 40 MiB for 48 and DuckDB too. | Their bugs are fixed. Three new expected failures show what is left. Checked independently: the case's code is the same, the test of an empty table is stricter, and that of a large one still allows no wrong row. Waiting for a report is **narrower**, and the cached `REPLACE WHERE` also gained a SELECT. The two from `test_known_issues.py` passed 6 of 6 runs in their former form, but a lost report still loses the row, which now has an expected failure of its own. |
| `test_the_outcome_is_unknown_if_another_client_may_have_made_the_earlier_call` | It became `test_a_write_is_new_although_another_client_made_the_same_in_the_former_table`, which demands that the same call lands. | It pinned the bug. The test after it is no longer expected to fail. Stricter, by an independent check: the calls and the fault are the same, and it demands the row where it allowed an unknown outcome. |
| The case `kafkajs-sends-at-once-swap-their-numbers` | It is no longer expected to fail. | [Its bug is fixed](r4-29-kafkajs-sends-took-each-others-numbers.md), and its code is the same. Stricter, by an independent check. It held in all of 17 runs, on a machine with two to four times as much work as cores. |
| `TestWhichColumnsCountAsLost` | It has two more rows, for a field that is now null or empty. | [Such a file was refused](r4-32-load-doubled-narrowed-and-requoted-files.md). The other rows are the same. Stricter, by the seventh check: it only adds the two rows. |
| `TestAHolderDoesNotVouchForABacklogThatItCannotSee` | Its load is answered without the table, where it failed as a whole. Its limit is the same. | It demanded [the bug](r4-34-full-table-took-writes.md) that one timeout opens a full table. `TestABacklogOutlastsALoadThatTimesOutUntilOneIsAnswered` has the failed load, and demands that the refusal ends with the next answer. As strict, by an independent check: the refusal must still end at once for an unreadable table. The old demand for a failed load is reversed on purpose, and under classic turns, where it still holds, `TestUnderClassicTurnsAFailedLoadEndsABacklog` now makes it. |
| `TestManyLargeTailsAreExpectedToComeInOneTimedLoad` and `TestAWriteIsExpectedToBeRefusedIfItsOriginIsTwoEpochsBehind` | They became `TestTheTailsOfOneTimedLoadAreBoundedTogether` and `TestAWriteIsCommittedThoughItsOriginIsEpochsBehind`, which fail where they skipped. | Their bugs are fixed, the second from format 4 on. Stricter, by an independent check: both keep their old inputs, add others, and demand exact results. |
| `TestATailIsLongByItsBytesToo`, four planted bugs in `commit` and `machine`, and the simulator's clients | The test passes the same limit as an argument, and the planted bugs follow their lines. The simulator holds the earlier entry of a write that was uploaded again to be not written. | The code [has changed](r4-34-full-tail-outlasted-its-writes-epoch.md). By an independent check, the test is the same and the planted bugs are caught. The simulator was **looser** in one way: it did not look whether the earlier entry had landed already. It now does, and is as strict as before. |
| `TestALongBacklogGoesInPacksOfItsOwnAlthoughSomeFail`, `TestFollowCatchesUpWithManyTablesAndLongTailsAndEndsAtARestore`, and the planted bug `log-counts-as-stored-when-sent` | The first gives way to `gaps_test.go` and `TestAPartThatWouldBeTooLargeGetsAnEarlierStamp`. The second's long tail has moved to a test of its own, which demands a gap. The planted bug follows its line. The fakes in `httpapi` and `backup` have what gaps need. `TestATableWithoutVersionsComesBackFromItsNote` now demands a refusal first, and then no rows where it demanded no version, since a restore that accepts a loss adds one. | A stamp [no longer waits for a long tail](r4-30-version-log-held-up-all-tables.md), which both tests demanded. They came with the version log. Checked independently. The first was **looser** only where the design changed: stamps still never run ahead of the parts, and failed parts still go again, but in two tests. The second also compacts the catalog now, and its long tail is still demanded whole, in `backup`. The planted bug advances the log at the same place. The third is stricter on the refusal, and as strict on columns and rows; it no longer pins the version. |
| `TestGarbageIsExpectedToStayWhileNoNodeOutlivesTheGracePeriod` and `TestTheBudgetIsExpectedToBeOverspentUnreported` | Their bugs are fixed. They were skipped, and are replaced by `TestGarbageGoesAfterItsGracePeriodHoweverShortTheNodesLives`, which has the same lives and shorter ones, and `TestAnOverspendIsReportedAcrossAPause`, which has the same script and seed and one more. | Stricter, by an independent check. The old ones could only skip or pass for their bugs, and the new ones fail for them, as they do with the fixes taken out. The first allows two grace periods where the old one allowed nearly ten, and also demands that nothing goes early. It no longer fails on a step's error, but that would leave the garbage. |
| The cases `epochs-stand-still-while-all-nodes-keep-restarting` and `engine-delete-after-a-large-update-is-erased-gets-a-conflict` | They are no longer expected to fail. | Their bugs are fixed, and their code is the same. Stricter, by the sixth check: neither file has changed since it first showed its bug, both hold, and a failure now fails CI. The second bug is fixed only in part, and what is left has a test of its own. |
| The four mixed histories in `test/cases/promises`, and their judge | They are no longer expected to fail, and [may meet only named known issues](r4-35-mixed-histories-could-not-fail.md). A keyed write that lands again after a drop is reported under a name of its own. | CI used to accept any finding, even lost data. The workload, the faults, the seed and every condition are the same. Stricter, by the sixth check: every condition is the same, and only names were added. But three excuses were **wider than their bugs**, and that check narrowed them, which only adds ways to fail. |
| The case `an-early-cluster-without-data-files-is-admitted` | It is no longer expected to fail. This change had no row. | Stricter, by the sixth check: its code is the same, and it holds. |
| `TestAClassicNodeIsExpectedToRefuseForTooLongAfterALateFailure`, and the scripts `an-unused-broken-link-keeps-a-node-out`, `a-node-is-cut-off-just-as-it-takes-over`, `a-slow-lone-member-evicts-each-joiner`, `three-nodes-lose-their-full-swaps-on-a-stuttering-catalog` and `a-node-joins-beside-a-member-that-it-has-just-lost` | They must now pass. The test is called `TestAClassicNodeTakesWritesInTimeAfterALateFailure`, and the scripts' names begin with `bug-`. | Their bugs are [fixed](r4-34-joins-and-takeovers.md). The seed and the scripts are the same. Stricter, by the sixth check's reading: the five scripts are identical, and any error now fails the test. [The attack](r4-34-attack-on-takeovers-and-long-tails.md) found the same. |
| The planted bugs `member-late-join`, `member-no-hung-probation`, `member-a-restarting-node-counts-against-a-side`, `member-every-node-probes`, `member-trust-any-prober`, `machine-slow-node-stays-fit` and `machine-late-store-makes-no-node-unfit` | Nothing. They follow lines that have changed. | Each takes out the same rule, and the same test catches it. As strict, by the sixth check's reading: each still takes out its own rule. Each was then run for [the attack](r4-34-attack-on-takeovers-and-long-tails.md), and is caught. The two in `machine` have followed their line once more. |
| `TestAProducerThatStartsAgainLosesNoRowsToALostAnswer`, and in Python `test_a_producer_that_starts_again_is_never_told_of_a_duplicate` and `test_the_repeat_of_an_unknown_outcome_is_told_from_an_earlier_call` | After a lost answer, the receipt may say "duplicate", but not `Former`. The row must still be in the new table, once. | The lost attempt used to go to the former table. [It now lands in the new one](r4-29-former-table-swallowed-a-new-write.md), so its retry is a true duplicate. By the sixth check's reading, as strict on rows, and **looser** on the receipt, rightly: the retry of an attempt that landed is a duplicate (P14). Go still allows that only after a retry. A swallowed write would still fail both on `Former` and on the count of rows. The first Python test had stopped looking at `duplicate` after the lost answer, and the eighth check made it demand the whole receipt again. |
| The planted bug `log-gap-is-not-awaited`, and the fake catalog in `versionlog` | The bug follows its line. The fake's first catch-up can be made slow, which no earlier test asks for. | [That line has changed](r4-30-attack-on-the-logs-gaps.md). The bug and the test that must catch it are the same. As strict, by the seventh check: the bug still ends the wait for an open gap, and was run and caught. The fake is slow only if `firstTakes` is set, and no line of an earlier test has changed. |
| `TestASlowNodeLosesItsRoles` | The slow node counts as the uploader only if each of its peers has delegated more than five writes in that half second. Its limit, load and faults are the same. | Its probe was wrong. It compared the peers' delegated uploads, which include repeats, with their answered writes. With the slow node relieved and one peer delegating nothing, that came to 80 of 93, where 89 raise the alarm, so answers that were 100 ms late could raise it. It did so, it seems, in two CI runs, once 12 s after the node had found itself slow. The eighth check [tried both probes side by side](r4-35-checks.md#the-probe-for-a-slow-uploader). The old one **was wrong**: pauses of the catalog for 300 ms raised it while one peer delegated nothing. The new one is **narrower** on paper, and as strict on both bugs that were planted. |
| The long mixed histories, and the judge | They are no longer expected to fail, and may meet only named known issues. Three kinds of finding that span a restore have names of their own. | Their listing had excused even a lost write. Stricter, by the eighth check: no condition has changed, and the four that CI plays have no restore, so they cannot meet the new excuses. But the excuse for engines' conflicts across a restore was **wider than its bug**. These restores lose no version, and such conflicts [have been fixed](r4-31-commits-across-a-restore.md), so that check removed it. The excuse for kafka-python's wait after a restore is still a little wide, since it has no upper limit. |
| `TestAPartOfTheVersionLogIsExpectedToStayAtOneCopy` | It became `TestThePartsOfTheVersionLogAreCopiedAgainAfterEachLossOfAStore`, which demands two copies, also after two more losses. | [Its bug is fixed](r4-30-attack-on-the-version-log.md). Stricter, by the eighth check: the old part is one of the two, a missing copy now fails the test where it skipped it, and the limit of 20 s is the same. It no longer deletes one copy of a needed pack, but empties two stores in turn and demands every such pack again. |
| `TestAnotherTablesHistoryIsExpectedToPassForTheLostOne`, and the golden list of `TestFieldsStay` | It became `TestAnotherTablesHistoryIsDamage`, which demands the error. The list has two more fields. | [Its bug is fixed](r4-30-misplaced-objects.md), and a new test shows what is left. Stricter, by the eighth check: the two tables and their keys are the same, and a read and a compaction must now both report damage. The list only gained two lines. |
| The planted bug `depot-sweep-takes-a-successor` | The bug follows its line. | [That line has changed](r4-30-lost-tokens-went-unnamed.md). The bug and the test that must catch it are the same. As strict, by the eighth check: it still revokes whatever token has the name, and was run and caught. |
| `TestAFullStoreIsExpectedToGetAStampWithoutTheLog` and `TestAFullStoreHoldsUpNoTableAndGetsItsGapsFilledLater` | They became `TestAStampThatAFullStoreGetsWithoutTheLogSaysSo` and `TestAFullStoreExcusesNoGapAndGetsItFilledLater`. The second demanded an acknowledgment on a full store, and now forbids it. | [That acknowledgment was the bug](r4-30-full-store-acknowledged-without-the-log.md). Stricter on what is acknowledged, by the eighth check: the faults are the same, the skip became a failure, and the gap must still be filled once there is room. That a drop gets 200 on such a store is no longer demanded, which is the fix's recorded cost. A second independent check agrees. |
| The planted bugs `log-gap-is-not-awaited`, `stamps-earlier-stamp-counts` and `restore-keeps-the-generation`, and the long mixed histories | The bugs follow their lines. The histories are no longer excused for a write in two tables across a lost catalog. | Those lines have changed, and [that bug is fixed](r4-30-restore-forgot-former-names.md). Stricter, by the eighth check: an excuse has gone, and each bug takes out the same rule, and was run and caught. A second independent check agrees. |
| `TestAnotherTablesLargeRunIsExpectedToPassForTheLostOne` | It became `TestAnotherTablesLargeRunIsDamage`, which demands the error, for keys and for producers. | [Its bug is fixed](r4-30-misplaced-objects.md), and a new test shows what is left. Stricter, by the eighth check: the old input is one of four, and a lookup and a compaction must both report damage. A second independent check agrees. |
| `TestThePartsOfTheVersionLogAreCopiedAgainAfterEachLossOfAStore` | Its parts are now sound ones, and no longer any three bytes. | [A damaged part is not copied](r4-30-attack-on-the-version-log.md). As strict, by the eighth check: only the parts' bytes changed. A second independent check agrees. |
| The planted bugs `scan-lost-index-rules-files-out` and `packs-lost-pack-raises-no-suspicion` | One line of context each. | The lines beside the bugs have changed. As strict, by the eighth check: the planted lines are the same, and both were run and caught. A second independent check agrees. |
| The planted bug `restore-trusts-one-that-was-cut-short` | The bug follows its line. | [That line has changed](r4-30-attack-on-restores-in-a-row.md). It was run and caught. As strict, by the reading of an engineer who did not change it: it removes the same branch, and the same test must catch it. |
| `KNOWN` in the mixed history | Its conflicts across a restore are excused while `http-delete-beside-a-lost-write-gets-a-conflict` is listed, and no longer `http-delete-across-a-move-gets-a-conflict`. It excuses the same findings as before. | [That case's bug is fixed](r4-30-generations-across-a-restore.md), and the new one shows what is left. As strict, by the eighth check's reading: only the case's name changed. |
| `TestALostOrDamagedIndexIsRebuiltFromTheHistory` | Its last check, that the store has every repaired run, may take up to 15 s to pass. Its damage, its writes and their limits are the same. | It could look at once only because writes waited for the repair, [which was a bug](r4-30-writes-waited-for-a-lost-index.md). By the eighth check's reading, every run must still be sound in the store. It is **looser** on when, and rightly: P13 forbids waiting for that. |
| The planted bugs `packs-lost-pack-raises-no-suspicion` and `maintain-unreadable-tail-is-ignored` | One line of context in each follows the code. | The bugs and the tests that must catch them are the same. As strict, by the eighth check's reading: the planted lines are the same. |
| `make test` as a whole | Fewer packages run at once if the host has stolen over a fifth of the machine's CPU time since it booted. | [The suite failed twice on such a host.](r4-35-crowded-host.md) Checked independently, by reading: no test's own load, limits or seed changed, and nothing changes on another host. On such a one it is **weaker**, as 4afca28 was: a rise in CPU cost can pass unseen. It fixes neither the rise that there has been, nor `TestASlowNodeLosesItsRoles`, which has also failed at the usual load. |
| `fillEtcd`, in `TestAFullCatalogIsNamedAndRecoversByItself` and `TestAFullCatalogRecoversAfterARestart` | It stopped after 5 s without room, [even if the nodes were still making some](r4-35-full-catalog-on-a-starved-machine.md). It now also goes on until its own data has over nine tenths of the quota, and fails if the nodes leave it without room for 90 s before that. If refused between 86 and 90%, it goes back to 86%. It repeats a put that etcd calls unavailable. The checks still begin 5 s after its last put, and are the same. | Checked independently: the old helper was wrong, since it could stop while room was still to be freed, and the nodes then rightly took writes. The 5 s to refuse and the 15 s to resume are unchanged, and the catalog is at least as full. Only the setup waits longer, and it fails where it cannot fill. |
| `TestChangingColumnsCannotFillTheCatalog` | If the renames have not all been refused after 20 s, other data takes up to 14 of the 16 MiB at which they are, until they have been. A slow machine [makes too little history between compactions](r4-35-full-catalog-on-a-starved-machine.md) otherwise. The refusals must still come from the renames' history, within the same 90 s, and no write may be refused. | Checked independently: the old test was wrong to demand a refusal where compaction keeps up. For 20 s it is the old test, and the ballast alone is under the limit, so renames that are never refused still fail it. No limit is looser, and writes have less room than before. |
| The fake catalog of package `httpapi` | It has the new method `DroppedAs`, which finds nothing, as its `DroppedTables` does. | Checked independently: the interface needs the method, and no assertion, limit or workload changes. |
| `TestManyDeletes` | If the neighbour has not had its expected answer after the 5 s of measuring, the load and the measuring go on until it has, for a minute at most. | That answer only shows that the neighbour does what the test says. [Nothing promises it within 5 s](r4-35-crowded-host.md), and `TestManyDeletes` failed where there was no idle CPU. Checked independently. Accepted for `TestManyDeletes`: its 5 s measured the host's idle CPU and guard no promise, and the depots are judged by the same limits throughout. Refused for the other tests: none was shown to be wrong, and a flooded table that acknowledges nothing for a minute would now pass, so they keep their 5 s. |
| The planted bugs `restore-distrusts-earlier-files` and `restore-trusts-abandoned-files` | The bugs follow their line, which now calls `cover`. | [That line has changed.](r4-30-erased-rows-came-back.md) The bugs and the test that must catch them are the same. Checked: both plant the same faults as before, and that test still catches each. |
| The planted bug `members-delete-unknown-disk` | One line of context follows the code. | The bug and the test that must catch it are the same. Checked: only the context differs, and the patch applies. |
| The store's proxy in `test/independent`, for `unreliable-store` and `uploader-bad-store` | It runs in a process of its own. Its harms, the loads and the limits are the same. | Beside the clients' threads it accepted connections too slowly, which was [a fault that never ended](r4-35-checks.md#why-one-node-could-not-use-the-store). Checked independently, and as strict: no limit, timing, load or seed changed. When run, each of the eight harms hit about a fifth of the requests, and none was hit before or after. Only the unplanned stall is gone, so no scenario shows how nodes recover behind a store that accepts connections slowly. |
| Every test under the race detector | `GORACE` has `clear_shadow_mmap_threshold`, so the detector clears its record of a large allocation in place, and does not map it anew. | [The page faults took over a quarter of a busy cluster's CPU.](r4-35-crowded-host.md) Checked independently: no test's limit, timing, load or seed changed, nor anything without the detector. It is as strict on races: with the option and without, it caught all 16 that were planted in buffers of 4 KB to 40 MB on reused memory, and reported no false one. As with 4afca28, the CPU that it saves makes deadlines under the detector easier to meet, and it fixes nothing in the system; the check did not measure that saving. |
| `test/cases/parts/_durability_parts.py` | `restore_anyway` passes `catalog=` and `store=` on to `tool`, and there are two new helpers. | New cases restore into other catalogs and stores. No existing case gives those arguments. Checked independently, by reading: as strict. With no such argument `tool` gets the same call as before, only new cases give one, and the new helpers change nothing that an old case uses. |
| The mixed history's check of P53 | A drop by `restore` passes if it directly follows an undrop by `restore`, and a client had asked for that undrop. | The judge wanted a client's request behind each alteration, and did not know [this pair](r4-35-checks.md), with which a restore gives a table whose undrop is lost a new deadline. Checked independently. Refused as first written: it also passed an undrop that had been acknowledged and that the restore undid, which the old check caught. It is as strict with the checker's addition, that no request for that undrop was acknowledged (P49). The record that used to fail passes, and fails again once its undrop is marked as acknowledged. |
| The planted bugs `members-found-over-remains` and `restore-ignores-other-nodes` | The bugs follow their lines. | Those lines have changed. The bugs and the tests that must catch them are the same. Checked independently, and accepted: each takes out the same rule as before, and its test passes without it and fails with it. |
| `TestPacksAreNotLookedForOnTheWrongSideOfAMove` | Its three pack stores are real and have no packs, where they were only names. It expects the same. | The check now [looks into them](r4-30-restore-took-the-wrong-pack-stores.md#holes-in-those-fixes). Checked independently: right, and as strict. Its calls and expectations are unchanged. It fails if the three are taken beside a main store with packs, or refused beside one with none. Pack stores that have only older packs are left to `TestPackStoresAreTakenBesideAMainStoreFromBeforeTheMove`. |
| `TestAHistoryThatOnlyPacksShowIsNotOutrankedEither` | Its packs appear only once the pack stores are chosen. It expects the same refusal. | With packs in the main store [the restore now succeeds](r4-30-restore-on-a-copy-outranked-the-store.md#holes-in-that-fix) and keeps every row, which `TestPacksInTheMainStoreShowThatItHasGoneOn` checks. Checked independently: right, and as strict. The real `restore` too sees no pack store until it has chosen them. The test fails without `checkNoneIsForeign`, and the new one fails if the main store's packs don't count. The former call, with no backup and `AcceptLoss`, was also run on packs in the main store, and kept every row. |
| The mixed history's check of P49 | It also fails if that undrop had been acknowledged. | The independent check of the row on P53 asked for it, and wrote it. Checked independently, by reading, and accepted: the two lines only add a failure, for that pair alone, unless every request for the undrop ended without a sure answer. No other check, limit, load or seed changed. |
