# The checks against the promises in round 4

Before each landing, someone who wrote none of the fixes checks the system against [the saved list of promises](../test/independent/promises.md), with every part a process of its own.
This entry records each such check. All ran on one shared machine of 32 cores.

## Check 1: `73d3b9e`, before any fix

This commit is `08d015a` with format 4 declared and not yet used. The machine was busy, with load averages between 19 and 125.

**The [independent scenarios](../test/independent/README.md): all 59 passed.** The longest delay was 10.3 s, in `sluggish-catalog`, and the next was 5.0 s.

**The mixed history: each of six new seeds broke a promise.** Each run had 90 s of load, and none used `IGNORE`.
No acknowledged write was lost, no chain forked, and no read was stale.

| seed | case | turns | nodes | broken |
| --- | --- | --- | --- | --- |
| 41001 | `shared-turns` | shared | 3 | P63 |
| 41002 | `classic-turns` | classic | 5 | P7, P63 |
| 41003 | `default-settings` | shared | 5 | P63 |
| 41004 | `long-faults` | classic | 5 | P7, P63 |
| 41005 | `long-faults` | shared | 5 | P7 |
| 41006 | `classic-turns` | classic | 3 | P5, P7, P31 |

The four cases also ran on their usual seed, 1, and broke P1, P5, P7 and P63. Every finding looks like a bug that has a [case](../test/cases/README.md).
They were matched by what the clients saw, and were not traced in the code.

| promise | what happened | its case |
| --- | --- | --- |
| P1 | A keyed write that was sent again after its table's name had passed on landed in both tables. | `retried-write-lands-in-two-tables` |
| P31 | A follower of a table with retention missed a write, and got no error. Meanwhile its node's links were cut, and the catalog was paused. | `follower-misses-rows-when-its-node-stalls` |
| P7 | An engine's append, delete or update got 409 because a column was altered meanwhile. | `append-beside-an-alter-gets-a-conflict`, which tries only the append |
| P63 | PyIceberg refused its own delete, because another delete had come since it loaded the table. | `pyiceberg-delete-gets-a-conflict` |
| P5 | kafka-python's records waited over 15 s. With seed 41006 they waited 18.4 s, for the whole of a node's pause, although its requests time out after 5 s. | `kafka-paused-node-holds-producers`, which tries only Java and librdkafka; or `kafka-producer-waits-for-the-one-node-it-knows` |

**The 177 cases:** 173 showed their bugs, and none failed to be played. The two `holds-` cases held.
`kafka-acks1-producer-stuck-after-node-cut` missed its bug, which depends on timing.
`mixed-history-checker-catches-forgeries` failed through a fault of its own, and [was corrected](2-changed-tests.md#round-4).
A second run of all of them, on `aa8cb6c` at load averages above 100, had no failure. That time only `flapping-nodes-stop-all-writes` missed its bug.

**Not checked.**

- These 21 promises have no check under load and faults, though single cases touch some of them: P13, P42, P46 to P48, P60, P65, P66, P69, P70, P82, P83, P87, P90, P96 to P100, P103 and P105.
- The mixed history still lacks restores, full and damaged disks, an old store, wrong clocks, late and slow repeats, changed retention rules, producers without idempotence, kafkajs,
  Spark's and DuckDB's statements, and the erasure of bytes. Only the cases for known bugs try those, one fault at a time.
- With seed 41002 the table `trimmed` was not judged.
- Power cuts, slow links, and any store or etcd but the bundled ones, apart from the cases that run a stock etcd.

## Check 2: `cced6ee1`, after the first fixes

The machine was very busy, with load averages between 25 and 330, and the check had a share of 14 cores. No run used `IGNORE`.
No acknowledged write was lost, no chain forked, and no read was stale. **It found nine bugs,** and each has a case that is expected to fail.

| promise | what happened, and why | found by | its case |
| --- | --- | --- | --- |
| P62 | In the moment before a node had noticed an old or empty store, a commit got a final 400 because its files "do not exist". Another try of it can land later. `iceberg/tries.go` trusts a missing object, and only uploads and deletes check which store they reach. | 42102, 42104 | `commit-refused-on-an-old-store-lands-later` |
| P40 | In that same moment, the repeat of a keyed delete got 422. `checkRepeat` in `write/remove` takes a missing marker for an old one. | 42106 | `repeated-delete-is-called-reused-on-an-old-store` |
| P1 | A keyed write without a generation landed in a table that was then dropped, and its repeat in the next table of that name. Only renamed tables are asked, as `docs/api.md` admits. | 42002 | `bare-retry-after-a-drop-lands-in-two-tables` |
| P72 | An evicted node stayed out for two minutes, while the catalog paused for one second in four. Each pause starts its probation again (`member/join.go`). `08d015a` does the same. | `stuttering-catalog` | `probation-never-ends-on-a-stuttering-catalog` |
| P5 | Under classic turns, a node that got only small packets from the store could land nothing, but stayed ready and went on leading Kafka partitions. `machine/reads.go` makes it unfit, which moves only roles. | 42002 | `kafka-node-with-bad-store-link-holds-producers` |
| P5 | kafka-python waited 19 s for a stuttering node. While its other connections are busy, it asks that very node for new leaders. A wait of 15.1 s with seed 42023 looks the same, and was not traced. | 42012 | `kafka-python-keeps-asking-a-paused-node-for-leaders` |
| P7 | An engine's delete got 409 because one of its rows had been updated. That is [the price of a fix](r4-31-deletes.md). | most seeds | `engine-delete-of-an-updated-row-gets-a-conflict` |
| P7 | After a restore that lost nothing, engines' appends, deletes and updates got 409. `checkNotRestored` refuses every earlier view. | 42101 to 42106 | `append-across-a-restore-gets-a-conflict` |
| clocks | While one node's clock was ten minutes fast, every statement of Spark's failed. Engines are shown the holder's time, and Java's library refuses to commit after it. | 42304 | `a-fast-clock-stops-javas-commits`, `one-wrong-clock-stops-spark` |

The results of the scenarios, and of the seeds that the table does not name, were lost when the machine stopped. All that is known of them is that `stuttering-catalog` failed.

**The new histories** are in [test/cases/long](../test/cases/README.md), which CI does not play. They add old, empty, full and damaged disks, restores, replaced pack stores, a full catalog, a wrong clock,
late and slow repeats, changed rules, producers without idempotence, kafkajs, Spark's and DuckDB's statements, and a search of every object for erased bytes.
So 20 of the 21 promises that had no outside check now have one. [The list](../test/independent/promises.md) says how much of each it covers.

Their first drafts were wrong in three ways, which were corrected:

- They took it for a bug that a member with a damaged log exits. `docs/operating.md` asks for `--replace` then, and they now give it.
- They demanded that a move to another catalog needs no `--accept-loss`. It often does, because requests that had failed look like losses, as that page says. The judge found nothing lost.
- They demanded a clean `verify` after runs of an index were deleted. A run is rebuilt only once a node needs it, so the nodes are now restarted first, and the old writes sent again. The one failure, with seed 42201, did not record its table.

**The changed tests.** Each [row of this round](2-changed-tests.md#round-4) that awaited its check has a verdict. Three kinds of change had no row. Two tests had become weaker, and were put right.

**Not checked.**

- P13. P90 has only its case, with load but no other fault.
- Restores that lose writes, a damaged object other than an index, and moves to or from pack stores, under load. Only cases try those.
- A wrong clock in the mixed history, whose judge goes by the versions' times. Spark's overwrites and streams under faults.
- The errands' own checks are not tested with forgeries, except that the search for erased bytes must find a value that stays.
- Power cuts, slow links, and any store or etcd but the bundled ones.

## Check 3: `46575bf5`, `1fb5c4dd` and `4082ea43`, after the stamps

The check began on `46575bf5`, and moved to each later commit when its fixes were merged. Load averages were between 10 and 210, and the check had a share of 12 cores. No run used `IGNORE`.
A new history, `mixed-history-rollbacks`, puts the whole catalog or the store back by 0.03 to 2.5 s under load, while the nodes die with it, sleep through it or run on.

**Without a snapshot of the store's last 2 s, no acknowledged write was lost, no chain forked, and no read was stale.** Of the catalog's rollbacks 33 were refused. One, of 30 ms, passed, and the judge found nothing lost by it.
**With such a snapshot, data was lost in three ways.** Two have been fixed, and one is open.

| promise | what happened, and why | seed, commit | its case |
| --- | --- | --- | --- |
| P1, P84 | A snapshot was refused only until the last pack's epoch closed. It then took writes, and the right disk was refused. | 43501, `46575bf5` | `store-snapshot-is-accepted-once-its-epoch-closes`. Fixed: it holds, and so does the seed. |
| P12, P84 | With pack stores, a snapshot of the main store was accepted at once. It lacked checkpoints, so tables could not be read. | 43504, `46575bf5` | `store-snapshot-beside-pack-stores-loses-a-table`. Fixed: it holds. |
| P12, P84 | With pack stores, a snapshot of 30 ms before was accepted without one manifest, so one table's history could not be read. Probably a later swap had brought in an older object. This was not traced. | 43511, `4082ea43` | [That cause is fixed](r4-30-store-snapshot-behind-a-late-swap.md), and so is [a twin](r4-30-checkpoint-across-a-store-snapshot.md). |
| P40 | With pack stores, a snapshot that lacked only a delete's marker was accepted, and the delete's repeat got 422. | 43504, `1fb5c4dd` | `store-snapshot-without-a-deletes-marker-is-accepted`. The answer is fixed: the case holds on `5049d15a`. The seed was not played again. |
| P7 | An engine's update and a delete got 409 across a move that lost nothing. The restore took requests that never landed for losses. | 43104, `46575bf5` | [Fixed.](r4-31-commits-across-a-restore.md) `engine-delete-across-a-move-gets-a-conflict` |
| P7 | An engine's delete got 409 because one of its rows had been updated. | 13 runs | **Open,** as in check 2. |
| P5 | kafka-python waited 15.2 s for a paused node. It was matched by what the client saw. | 41006, `1fb5c4dd` | **Open.** `kafka-python-keeps-asking-a-paused-node-for-leaders` |
| P44 | With default epochs, and all nodes restarted every 12 s or so, rows outlived their retention by two minutes. Probably no node lived for the epoch after which it first looks. This was not traced. | 43505, `46575bf5` | None. Restarts may cost time. |

One finding was the judge's own fault, [and it was corrected](2-changed-tests.md#round-4): with seed 43101 an engine had put its files into an old store, and was rightly told that they do not exist.

| history | held | seeds, with those that held in bold |
| --- | --- | --- |
| `mixed-history-shared-turns` | 0 of 3 | 43001, 43006, 43012 |
| `mixed-history-classic-turns` | 0 of 3 | 41006, 42002, 43002 |
| `mixed-history-default-settings` | 1 of 2 | **43003**, 43010 |
| `mixed-history-long-faults` | 1 of 3 | **41004**, 43004, 43008 |
| `mixed-history-disks` | 2 of 6 | 42102, **42106**, **43101** once judged again, 43103 (classic), 43104 (default epochs), 43108 |
| `mixed-history-pack-stores` | 1 of 2 | **43201**, 43202 |
| `mixed-history-rollbacks`, with 120 s of load | 4 of 9 | On `46575bf5`: 43501, 43504, 43505 (default epochs). Later: **43501**, 43504, **43506**, **43507** (classic), 43511, **43519** |
| `errands` | 3 of 3 | **43301**, **43302** (disks), **43304** (a wrong clock) |
| `errands-of-engines`, `errands-in-a-full-catalog` | 3 of 3 | **43301** for both, and **43401** for the first |

So every mixed history stays among the expected failures. In the first six, each run that failed broke only P7, except 41006.

**The independent scenarios: 19 were played, in 23 runs, and all passed.** The longest delay was 6.2 s. They were `stuttering-catalog` and `lost-store` twice, `old-catalog` three times, `catalog-members`, `chaos`, `classic-chaos`,
`half-dead`, `links`, `moving`, `roaming`, `storeless`, `one-storeless`, `storeless-roles`, `packs-chaos`, `packs-two`, and `uploader-kills`, `-cuts`, `-bad-store` and `-lost-store`.

**The changed tests.** Each [row](2-changed-tests.md#round-4) that awaited its check has a verdict. The errand that loses indexes had been weakened, and was put back.
The test of Spark's TRUNCATE now demands a conflict, the test of known stalls is looser, and nothing tests a holder's slow clock at format 3.

**Not checked.**

- The other 40 scenarios, the floods among them, and the saved seeds that are not named above.
- Any history on a commit after `4082ea43`. That one had only four histories and five scenarios.
- Rollbacks behind a proxy or with `--trust-catalog`, and all that check 2 left out.

## Check 4: `dfb8b49c`, and `a074e891` with one fix

All scenarios and the first histories ran on `dfb8b49c`. Histories marked ¹ also had [the fix for retention](r4-34-retention-waited-for-a-long-life.md), which the checker wrote and no one had yet attacked.
Those marked ² had that fix on `a074e891`. Load averages were between 14 and 238, and the check had a share of 12 cores, later 22. No run used `IGNORE`, and no failure was played again.

**No acknowledged write was lost or doubled, no chain forked, and no read was stale. Of all 59 scenarios, 58 passed.** The longest delay was 9.2 s, in `classic-links`.

| promise | what happened, and why | found by | its test |
| --- | --- | --- | --- |
| P44 | Rows outlived their retention by over a minute. No node lived until its first poll, which came 20 to 26 s after its start. That also fits check 3's finding. | `default-settings`, seed 1 | **Fixed.** `TestRetentionIsAppliedByANodeThatKeepsRestarting` |
| P46 | While no node lives for an epoch, no epoch ends, so erasure waits. | tracing P44 | **[Fixed since](r4-34-epochs-stood-still.md),** but garbage collection still needs a long life. `epochs-stand-still-while-all-nodes-keep-restarting` |
| P7 | An engine's delete got 409, though no update had landed since its load. One of 5,018 rows had, 65 epochs before. Once such ids are erased, `Scanner.Replaced` assumes the worst for 68 epochs. That needs an `--erase-within` of a few hours or less. | 44006 | **[Fixed in part since](r4-35-erased-update-got-the-blame.md).** `engine-delete-after-a-large-update-is-erased-gets-a-conflict` |
| P24 | One of 14 nodes refused two new writes as `not_written`, and blamed the upload. Probably it was two epochs of 500 ms behind its uploader, and `Epoch.Covers` refused the pack. With epochs of 100 ms, pauses of 0.45 s gave that answer to 4 of 1,644 writes, and with 30 s to none. The rule guards P1, and `08d015a` has it too. | `uploader-and-next`, at a load of 93 | **Open,** and not proven from the record. The script `bug-a-slow-upload-outlives-its-name` demands that refusal. It [now has a test](r4-34-epochs-stood-still.md#an-origin-that-is-two-epochs-behind). |
| P7 | An engine's delete got 409 because one of its rows had been updated. | many runs | **Open,** as in check 2. |
| P7 | An engine's delete got 409 across a restore. | 44102, 44104 | **Open,** as in check 3. |
| P5 | kafka-python waited over 15 s. It was matched by what the client saw. | 44004, 44016, 44018 | **Open,** as in check 2. |

| history | held | seeds, with those that held in bold |
| --- | --- | --- |
| `mixed-history-shared-turns` | 3 of 5 | **44001**, 44006¹, **44009**¹, **44013**², 44017² |
| `mixed-history-classic-turns` | 3 of 5 | **44002**, 44007¹, **44010**¹, **44014**², 44018² |
| `mixed-history-default-settings` | 2 of 5 | **44003**, 44008¹, 44011¹, 44015², **44019**² |
| `mixed-history-long-faults` | 1 of 4 | 44004 (classic), 44005, **44012**¹, 44016² (classic) |
| those four, on their usual seed | 11 of 15 | 1 |
| `mixed-history-disks` | 0 of 4 | 44101, 44102 (classic), 44103¹ (default epochs), 44104² |
| `mixed-history-pack-stores` | 2 of 2 | **44201**, **44202**¹ (classic) |
| `mixed-history-rollbacks`, with 120 s of load | 4 of 5 | **44501**, **44502** (classic), 44503², **44504**² (classic), **44505**² (default epochs) |
| `errands`, `errands-of-engines`, `errands-in-a-full-catalog` | 4 of 4 | **44301**, **44302**¹ (classic, disks), **44401**, **44303**¹ |

The Kafka clients were reinstalled during the check. So 44103 had none, and a sixteenth run of seed 1 lacked Java's and could not be played. Its judge found nothing.

**The changed tests.** The three [rows](2-changed-tests.md#round-4) that awaited a check at `a074e891` are as strict. The two skips in `test/sim` are in new tests, and replace none.
But they skipped any error, even a lost write, and now skip only their own.

**Not checked.**

- Any commit after `a074e891`, and the scenarios on any after `dfb8b49c`.
- A wrong clock, `errands-of-engines` under classic turns, and all that check 3 left out but its scenarios.

## Check 5: `60a96042` and `920af72b`, with the version log

Both commits have [the version log, which has since been undone](r4-30-lost-catalog-costs-the-last-writes.md). This check did not meet its stall. Histories marked ¹ ran on `920af72b`, and all else on `60a96042`.
Load averages were between 27 and 169, and the check had a share of 22 cores. No run used `IGNORE`, and no failure was played again.

**No acknowledged write was lost, no chain forked, and no read was stale. All 18 scenarios that were played passed.** One write landed in two tables, through a known bug.

| promise | what happened, and why | seeds | its case |
| --- | --- | --- | --- |
| P7 | Two HTTP deletes with `Turntable-Generation` were repeated across a move, and got 409 though no one had altered their table. The restore had named two unfinished deletes there as losses, and so gave it a new generation. | 45103 | **New at this door, and [since fixed](r4-30-generations-across-a-restore.md)** unless rows may have been lost too. `http-delete-across-a-move-gets-a-conflict` |
| P1 | A keyed write without a generation landed, its table was dropped, and its repeat landed in the next of that name. | 45003 | **Open,** as in check 2. |
| P7 | An engine's delete got 409 because one of its rows had been updated. | all 11 that failed | **Open,** as in check 2. |
| P7 | An engine's delete got 409 across a restore. | 45103 | **Open,** as in check 3. |
| P5 | kafka-python waited 15.3 s for a paused node. It was matched by what the client saw. | 45004 | **Open,** as in check 2. |

| history | held | seeds, with those that held in bold |
| --- | --- | --- |
| `mixed-history-shared-turns` | 0 of 2 | 45001, 45006¹ |
| `mixed-history-classic-turns` | 1 of 1 | **45002** |
| `mixed-history-default-settings` | 0 of 1 | 45003 |
| `mixed-history-long-faults` | 0 of 2 | 45004 (classic), 45005 |
| `mixed-history-disks` | 1 of 4 | **45101**, 45102 (classic), 45103¹ (default epochs), 45104¹ (classic) |
| `mixed-history-pack-stores` | 2 of 2 | **45201**, **45202** (classic) |
| `mixed-history-rollbacks`, with 120 s of load | 4 of 7 | **43511**, **45501** (classic), **45502**, **45503** (classic), 45504¹ (default epochs), 45505¹, 45506¹ (classic) |

All 35 rollbacks of the catalog were refused, and 31 of the store's 35. The other four were of 100 ms or less, and the judge found nothing lost by them.

**Delays and 504s.** The longest delay was 5.3 s, in `sluggish-catalog`. Check 4 kept no counts of 504, so three scenarios were also played, once each, with a build from just before the log was merged.

| scenario | longest delay without and with the log | 504s without and with it |
| --- | --- | --- |
| `stuttering-catalog` | 4.6 s, 4.3 s | 51, 51 |
| `outages` | 1.9 s, 1.8 s | 145, 152 |
| `chaos` | 0.5 s, 0.1 s | 0, 2 |

The other scenarios, with their 504s, were `sluggish-catalog` (77), `packs-chaos` (31), `hung-swaps` (26), `old-catalog` (23), `classic-outages` (17), `classic-chaos` (12), `uploader-lost-store` (9), `long-outages` (6) and `storeless-roles` (2).
`catalog-members`, `lost-store`, `storeless`, `unreliable-store`, `uploader-kills` and `uploader-bad-store` had none.

**Not checked.**

- Any commit after `920af72b`, and so the system as it is with the log undone.
- The other 41 scenarios, the errands, the changed tests that await a check, a long tail beside a busy catalog, and all that check 4 left out.

## Check 6: `2ad277b8`, with the version log undone

Load averages were between 39 and 185, and four clusters ran at a time. No run used `IGNORE`. No scenario or mixed history failed and was played again.

**No acknowledged write was lost or doubled, no chain forked, and no read was stale. All 59 scenarios passed.** The longest delay was 9.7 s, in `classic-kills`.

| promise | what happened, and why | found by | its case |
| --- | --- | --- | --- |
| P13 | A repeat that needed a lost run of the dedup index got 503 while the upload of the rebuilt run was held up. New writes went on. `run.failed` in `archive/rebuild.go` fails the lookup, and the write stays parked until `maintain/repair.go` has stored and committed a new run. `docs/storage.md` admits the wait. | the first check of P13 | **New on the list, and [since fixed](r4-30-writes-waited-for-a-lost-index.md).** `writes-wait-for-a-lost-index` |
| P7 | An engine's delete got 409 because one of its rows had been updated. | 8 runs | **Open,** as in check 2. |
| P7 | Two updates got 409 across a move. The restore had named requests in their table as losses, and `checkNotRestored` then refuses earlier views. | 46101 | **Open,** as in check 3. |

| history | held | seeds, with those that broke no promise in bold |
| --- | --- | --- |
| `mixed-history-shared-turns` | 0 of 1 | 46001 |
| `mixed-history-classic-turns` | 1 of 1 | **46002** |
| `mixed-history-default-settings` | 0 of 1 | 46003 |
| `mixed-history-long-faults` | 1 of 2 | 46004, **46005** (classic) |
| those four, on their usual seed, with classic turns twice | 3 of 5 | 1 |
| `mixed-history-disks` | 1 of 2 | 46101, **46102** (classic) |
| `mixed-history-pack-stores` | 0 of 1 | 46201 |
| `mixed-history-rollbacks`, with 120 s of load | 1 of 2 | 46501, **46502** (classic) |
| `errands` | 2 of 2 | **46301** (a wrong clock), **46302** (classic, disks) |
| `errands-of-engines`, `errands-in-a-full-catalog` | 2 of 2 | **46401** (classic, a wrong clock), **46303** |
| `errands-of-details` | 1 of 2 | 46601, for a fault of its own, and **46602** (classic) |

**New checks,** all in `test/cases/long`. P13 was the last promise with no outside check. `holds-what-can-be-recomputed-is-not-waited-for` shows that writes and lookups go on while no data file or index can be uploaded, and that another table gets its checkpoints (P80).
`errands-of-details` adds missing parts of P25, P32, P40, P44, P52, P55, P82, P98, P100 and P105. None of these has been tried against a forgery.
Its first draft demanded three quarters of a short `--erase-within` for a dropped table. That was wrong: `docs/altering.md` gave only 60 epochs for that at `08d015a` too, and it now demands those.

**CI now [enforces its four mixed histories](r4-35-mixed-histories-could-not-fail.md).** That change is stricter, but three of its excuses were wider than their bugs, and were narrowed:

- Any wait of kafka-python's was excused. Now a node must have been paused meanwhile.
- A write in two tables was excused if either was dropped. Now the first must have been dropped before the second landing.
- Any delete's or update's conflict across a restore was excused. The four have no restore, so that excuse has gone.

All ten runs of the four passed by the narrower rule. With seed 1 the longest wait was 5.3 s. No run met the first two excuses.
They can still fail by chance, on a known issue that is not named, such as another producer's wait for a paused node, or on a starved machine. Ten runs can't rule that out.

**The changed tests.** The two [rows](2-changed-tests.md#round-4) that awaited a check are stricter. One change had no row, and is stricter too. Three stale copies of checked rows were removed.
Five rows that came after `2ad277b8` were judged by reading alone. One of them is looser about a receipt, and rightly.

**Not checked.**

- Any commit after `2ad277b8`. Most long histories had only one or two seeds.
- A wrong clock in the mixed history, an upgrade beside other faults (P90), moves of pack stores under load (P87), the sharing of an overload (P79), and a level size under retention (P48).
- Power cuts, slow links, and any store or etcd but the bundled ones.

## Check 7: `d3f6508a`, interrupted

This check was interrupted, and its record of runs was lost. So it is not known which scenarios and seeds it played, or how many held. Git shows this much:

- `ab990edf` added `mixed-history-lost-catalogs`, in which the whole catalog is lost again and again, and cases for two bugs that the check had found.
  After a lost catalog a repeat could land in two tables (P1 and P59, `a-restore-forgets-which-tables-had-a-name`), and kafka-python slept on after an outage (P72, `kafka-python-sleeps-on-after-an-outage`).
- `5e5a7a00` took the long mixed histories off the list of expected failures, and named the known issues that they may meet.
- `50504c88` gave verdicts on [changed tests](2-changed-tests.md#round-4). The evidence for its verdict on `TestASlowNodeLosesItsRoles` was lost too, so check 8 [tried that again](#the-probe-for-a-slow-uploader).

## Check 8: `5ad0b924`

The machine was starved. Load averages were mostly between 130 and 290, and at one look its host was taking 45% of the CPU time away. No run used `IGNORE`.

**It found one loss of data: after a restore, rows expired under a rule that had been lifted.** No other acknowledged write was found lost or doubled, no chain forked, and no read was stale.
**Of all 59 scenarios, 46 passed and 13 failed.** Five of those stopped early, and so their tables were not judged.

| promise | what happened, and why | found by | its test |
| --- | --- | --- | --- |
| P43 | A restore forgot how often a rule had changed, so the late repeat of an old request set a short rule again. | `errands`, 48302 | **[Fixed.](r4-30-restore-let-an-old-rule-back.md)** `late-rule-comes-back-after-a-restore` |
| P5, P72 | An evicted node stayed out, and its writes waited 17.4 and 23.2 s. Probably each silence that starvation caused began its probation again, as it does in the simulator. | `half-dead` at a load of 141, `sluggish-catalog` at 213 | **[Fixed in part.](r4-34-starved-node-stayed-on-probation.md)** `TestAProbationEndsThoughTheNodesAreShortOfCPU`, `TestVeryStarvedNodesAreExpectedToStayOut` |
| P74 | Starved nodes were evicted for their silence, and were back in about a second. | `flood` at 155, `classic-outages` at about 220 | **Open,** as in round 2. `TestVeryStarvedNodesAreExpectedToEvictEachOther` |
| P7 | An engine's delete got 409 because one of its rows had been updated. | 48001, 48002, 48005 | **Open,** as in check 2. |
| P7 | An HTTP delete got 409 across a restore. | 48601, 48602 | **Open,** as in check 5. |
| P5, P72 | kafka-python waited over 15 s, beside a paused node or after a restore. It was matched by what the client saw. | 48002, 48003, 48004; 48101, 48602 | **Open,** as in checks 2 and 7. |

The other nine scenarios that failed have no new test. Their causes are probable, and not proven.

| scenario | what happened, and why |
| --- | --- |
| `unreliable-store`, at a load of 160 to 220 | No write landed for over two minutes, and one table could not be read at the end. The check's own proxy, which shares a Python process with its clients, had fallen behind. In a run that counted them, the nodes sent about 75 requests a second, whether or not the store stalled. After a stall the proxy had 1,000 threads and took fewer than 30. Started again without the proxy, the kept cluster gave that table, and the judge found all its writes right. |
| `storeless-roles`, `uploader-bad-store`, `uploader-lost-store`, `uploader-and-next`, `slow-roles`, at 150 to 220 | Each waits for a second in which all nodes delegate to one, and none came. The clients got only a few writes a second through some nodes, and nodes avoid an uploader that answers late. That was not traced further. |
| `uploader-kills` at 260, `packs-one` at about 200 | A few uploads took over 1.1 s. In the first, writes took up to 4.7 s before any fault too. `packs-one` was played twice by accident, and failed so both times. |
| `one`, at about 200 | Its only node counted three moved heads without a fault, and `classic-outages` one. Probably the holder sent a slow swap again, and its second copy was refused. No client saw that, and it was not proven. |

Ten of the 13 were played again, to try the fixes, to play the faults that had not been reached, or to find a cause. A pass then does not undo a failure.

| build, and load | passed | failed |
| --- | --- | --- |
| With both fixes, at about 270 | `half-dead`, `sluggish-catalog` | |
| With both fixes, at 70 to 190 | `storeless-roles`, `uploader-lost-store`, `packs-one` | `unreliable-store`, `uploader-bad-store` and `uploader-and-next` as before. `flood` evicted no one, but met no 429. `slow-roles` found turns on the wrong nodes four times, and an eviction. Those two were not traced. |
| `5ad0b924`, at 60 to 75 | `uploader-and-next` | `uploader-bad-store` as before, so its faults were never all played. `unreliable-store`, this time on one node alone. |
| `2ad277b8`, at 60 to 75 | | `unreliable-store`, on all nodes. |

So `unreliable-store` also fails here with the build that passed it in check 6. In its third failure one node refused writes for 37.7 s after the last fault began, because its probes of the store timed out, while its two peers wrote through the same proxy.
The cause is [the proxy's queue of new connections](#why-one-node-could-not-use-the-store).

| history | broke no promise | seeds, with those in bold |
| --- | --- | --- |
| `mixed-history-shared-turns`, `-classic-turns`, `-default-settings` | 0 of 3 | 48001, 48002, 48003 |
| `mixed-history-long-faults` | 0 of 2 | 48004, 48005 (classic) |
| `mixed-history-disks` | 1 of 2 | 48101, **48102** (classic) |
| `mixed-history-pack-stores` | 2 of 2 | **48201**, **48202** (classic) |
| `mixed-history-rollbacks`, with 120 s of load | 2 of 2 | **48501**, **48502** (classic) |
| `mixed-history-lost-catalogs` | 1 of 3 | 48601, 48602 (classic), **48603** (default epochs) |
| `errands` | 1 of 2 | **48301** (a wrong clock), 48302 (classic, disks) |
| `errands-of-engines`, `-of-details`, `-in-a-full-catalog` | 3 of 3 | **48401**, **48701**, **48303** |

All 14 mixed histories met only known issues, and `holds-what-can-be-recomputed-is-not-waited-for` held.
With the fix, seed 48302 broke no promise. But its kafkajs errand did not run, since its script gives up if a fault cuts its very first connection.

**The changed tests.** The four [rows](2-changed-tests.md#round-4) that awaited a check, and eight that came later, are as strict or stricter, but for one that is rightly looser about when a repair is stored. Thirteen copies of rows were removed.
An excuse of the long histories was wider than its bug and has gone. No run had needed it. A test of the Python client demands its whole receipt again.

**Not checked.**

- Any commit after `5ad0b924`, but for the runs with the two fixes. Most histories had one seed for each way of taking turns.
- Deadlines on a machine that has enough CPU, and all that check 6 left out.

### Why one node could not use the store

**The check's proxy accepted connections too slowly.** One thread accepts them, and it shares Python's lock with all the check's clients. Four of the proxy's faults close connections, so the nodes need many new ones.
Once those wait over 2 s in the listen queue, every request on a new connection times out. A connection that was accepted earlier skips the queue. So a node that has kept a few connections goes on writing, and one that has lost its last cannot get another.

In the record of the third failure, no node wrote from 45 to 115 s. Two then wrote on and off, still logging timeouts, and the third only from 160 s. That record has no sockets, so the scenario was played again, unchanged, with a look at them by `ss` every 2 s.
It failed in the same way at a load of 30 to 40, with one node held up for 26.9 s. From 100 to 143 s, every look showed this:

| | node-1 | node-2 | node-3 |
| --- | --- | --- | --- |
| open connections that the proxy had accepted | 0 | 8 | 2 |
| writes acknowledged between two looks | 0, after 4 at first | 7 to 37 | 6 to 31 |

Meanwhile 214 to 513 connections waited in the listen queue, and the nodes had already hung up on over half of them. Node-1 wrote again as soon as it had one connection. The queue emptied within seconds when the clients stopped.

As a control, the same binary played a copy of the scenario whose only change was that the proxy had a process of its own. At about the same load it passed, with a longest delay of 1.1 s and a queue of at most 119. That was one run.
The scenario itself has not been changed, and can still fail so.

**The node's part.** Its probes were sent, and each timed out after its own 2 s. It reuses no stalled connection, and it was right to refuse writes.
But it hangs up after 2 s and dials again, with up to three probes a second each way and no growing pause, and so helps to keep such a queue full.
A bound on unanswered connections might end that sooner, but could also delay the recovery from an outage. It was not tried, and there is no short test.

### The probe for a slow uploader

The old and the new probe of `TestASlowNodeLosesItsRoles` watched the same four runs of its case `uploader 40ms`, at load averages of 120 to 170. The table says when each last saw the slow node in a role. The limit is 5 s.

| run | old probe | new probe |
| --- | --- | --- |
| The catalog pauses for 300 ms eight times, after the node has been relieved | 14.3 s, when one peer delegated nothing | 2.6 s |
| A planted bug: both peers go on preferring the slow node | 20.2 s | 20.2 s |
| A planted bug: one peer does | 18.9 s | 18.9 s |
| No other fault | 7.6 s | 7.6 s |

So the old probe was wrong, and the new one caught all that it rightly caught. Neither can tell to whom a peer delegates.
That probably failed the last run: the two peers were taking turns at uploading, and in one sample they had delegated 6 and 176 writes. So the test can still fail on a starved machine.

## Check 9: `89c682f8`

Load averages were between 45 and 200, and at first the host took a quarter of the CPU time away. Up to seven scenarios, or two mixed histories, shared seven cores. No run used `IGNORE`, and none that failed was played again unchanged.

**No acknowledged write was lost or doubled, no chain forked, and no read was stale. Of all 59 scenarios, 57 passed.** Their longest delay was 8.9 s, in `classic-holder-cut`.

| promise | what happened, and why | found by | its test |
| --- | --- | --- | --- |
| P72 | No node wrote from 78 s until the clients stopped, 40 s after the last fault began. Their requests to the store timed out, as they did when [the proxy's queue](#why-one-node-could-not-use-the-store) was full. The sockets were not looked at. A copy of the scenario whose proxy had a process of its own passed at the same load, with a longest delay of 0.8 s. | `unreliable-store`, at a load of 130 | **Open,** as in check 8. |
| P72, and as P57 and P58 | kafka-python's records waited 16.8 s after the last of four outages. 348 more, of two partitions, had neither landed nor failed when the clients were stopped, 17 s after it. Other writers waited 4 s at most after an outage. In a copy with `reconnect_backoff_max_ms=1000`, all were delivered, and waited 3.5 s at most. | 51601 | **Open,** as in check 7. `kafka-python-sleeps-on-after-an-outage`. The history excuses the wait but not the missing verdicts, and so failed. |
| as P53 | A history had a drop that no client had asked for. An undrop had got no answer, and was lost with the catalog. Since `2705bf3e`, `restore` then adds an undrop and a drop of its own, to give the table a new generation and a new deadline. The table stayed dropped, as its client had last seen it. | 51602, and that copy of 51601 | None. The judge knows of no alterations by a restore, and was not changed. |
| none | A node that had been 60 ms late still counted as slow about 20 s after that ended, and the scenario waits 15 s. It had lost its roles in time (P76). A node stays slow for 10 s after it last was behind, and must then come 10 ms closer than before. Its links still passed through the check's relays, whose scatter probably kept it behind. That was not proven. | `slow-roles`, at a load of 160 to 190 | None. |

| history | broke no promise | seeds, with those in bold |
| --- | --- | --- |
| `mixed-history-shared-turns`, `-classic-turns`, `-default-settings` | 3 of 3 | **51001**, **51002**, **51003** |
| `mixed-history-long-faults` | 2 of 2 | **51004**, **51005** (classic) |
| `mixed-history-disks` | 2 of 2 | **51101**, **51102** (classic) |
| `mixed-history-pack-stores` | 2 of 2 | **51201**, **51202** (classic) |
| `mixed-history-rollbacks`, with 120 s of load | 2 of 2 | **51501**, **51502** (classic) |
| `mixed-history-lost-catalogs` | 0 of 2 | 51601, 51602 (classic) |
| `mixed-history-moved-packs` | 1 of 1 | **51701** |

**New checks.** Each was played once, with shared turns, and held. None has been tried against a forgery, and only the first was kept.

- **P87:** `mixed-history-moved-packs` moved the packs six times between the main store and new pack stores, beside faults of nodes. Five moves were first killed, at a moment that was left to chance, and each old pack store was destroyed at once.
- **P90** (seed 51901): the mixed history's HTTP clients ran while five nodes of `08d015a` were upgraded, and one was put back and upgraded again, each beside a fault of another node. `finish-upgrade` ran beside a dead node. Seconds after it, the catalog was lost, and restored without a backup.
- **P48** (seed 51801): a table with a rule of 10 s took steady writes for 660 epochs, while nodes were killed and paused. From the first minute on, the store held 310 to 470 objects and 2.6 to 3.5 MB. The catalog and memory were not measured.

**Not checked.**

- Any commit after `89c682f8`. Each history had at most one seed for each way of taking turns, and the errands were not played.
- A wrong clock, the sharing of an overload (P79), time travel by time (P67), and Kafka and engines during an upgrade.
- Power cuts, and any store or etcd but the bundled ones.

## Check 10: `15988739`

Load averages were between 55 and 230. Eleven scenarios and three mixed histories, later fewer, shared 16 cores, which was too many: those cores were hardly ever idle. No run used `IGNORE`.

**No acknowledged write was lost or doubled, no chain forked, and no read was stale. Of all 59 scenarios, 53 passed.** Their longest delay was 12.1 s, in `old-catalog`. The six that failed ran to their ends, and their tables were judged.

| promise | what happened, and why | found by | its test |
| --- | --- | --- | --- |
| P72 | No node wrote from 30 to 135 s, and one was held up for 32.2 s after the last fault began. Their requests to the store timed out, as when [the proxy's queue](#why-one-node-could-not-use-the-store) was full, although the proxy now has a process of its own. The sockets were not looked at. In one more run, to look at them, the queue stayed short and the scenario passed, so the cause is not proven. | `unreliable-store`, at a load of 120 to 190 | **Open,** as in check 8. |
| P74 | Four nodes were evicted because their peers could not hear them, with no fault of theirs. The three whose return was looked up were back in about a second. Probably they were starved. `calm-then-rough` had no flood at the time, and also counted moved heads. | `calm-then-rough`, `filling-flood` (two) and `slow-roles`, at about 180 | **Open,** as in check 8. `TestVeryStarvedNodesAreExpectedToEvictEachOther` |
| P5 | kafka-python's records waited for all the 18 s in which two of three nodes were dead, and 34 s in all. Other writers waited 4.7 s at most. The third node had been evicted, and rejoined within a second of the kill, so the producer probably knew only the other two. Such an order of faults stranded a producer in three runs of three, and the kill alone in none of six. | 61003 | **Open.** `kafka-producer-stranded-beside-a-silent-node`. The history does not excuse it, and so failed. |
| P7 | An engine's delete got 409 because one of its rows had been updated. | 61003, 61005, 61603 | **Open,** as in check 2. |
| P7 | Requests got 409 across a restore. | 61601 | **Open,** as in check 5. |
| P72 | kafka-python waited over 15 s after a restore. | 61601, 61603 | **Open,** as in check 7. |

| scenario | what else failed, and why |
| --- | --- |
| `slow-roles`, at 100 to 225 | The slow node lost its turn all three times, but the turn then moved between two other nodes. Each time one of those had counted itself as slow, probably for lack of CPU. |
| `uploader-and-next`, at 224 | Two of 14 nodes had an upload of over 1.1 s, and at most 2 s, while two others were cut from the store. That was not traced. |
| `uploaders-split`, at about 130 | Before its last fault it waited in vain for two nodes that each upload over 30 packs a second, so that fault struck the only one. That was not traced. |

| history | broke no promise | seeds, with those in bold |
| --- | --- | --- |
| `mixed-history-shared-turns`, `-classic-turns`, `-default-settings` | 2 of 3 | **61001**, **61002**, 61003 |
| `mixed-history-long-faults` | 1 of 2 | **61004**, 61005 (classic) |
| `mixed-history-disks` | 2 of 2 | **61101**, **61102** (classic) |
| `mixed-history-pack-stores` | 2 of 2 | **61201**, **61202** (classic; stopped for lack of time after it had saved its record, which was then judged) |
| `mixed-history-rollbacks`, with 120 s of load | 2 of 2 | **61501**, **61502** (classic) |
| `mixed-history-lost-catalogs` | 1 of 3 | 61601, **61602** (classic), 61603 (default epochs) |
| `mixed-history-moved-packs` | 2 of 2 | **61701**, **61702** (classic) |

**Not checked.**

- Any commit after `15988739`. Each history had one seed for each way of taking turns, or two, and the errands were not played.
- A catalog member that is cut off under the mixed history's load. Its fault "cut a member off" has no effect, because the members dial each other from 127.0.0.1. Only the long cases about members cut them apart.
- Deadlines on a machine that has enough CPU, an upgrade under load, and all that check 9 left out.

## Fuzzers and foreign parts

On `dfb8b49c`, each of the 32 fuzzers ran for 75 s on four cores and found nothing, and `make test-foreign` passed.
On `60a96042`, which has [the version log that was undone](r4-30-lost-catalog-costs-the-last-writes.md), that test passed six times of eight. Once another test had taken its port. The output of the other failure was not kept, so its cause is not known.
