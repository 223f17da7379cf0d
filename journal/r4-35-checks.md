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

The scenarios and the seeds are still running.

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
