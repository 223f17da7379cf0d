# The check of keyed tables, consumers and publishing

Someone who wrote none of them listed [the new promises](../test/independent/promises.md), P141 to P157, and checked them and P138 to P140 under faults.
No acknowledged write or committed offset was lost, and no write was doubled or moved. **The check found six bugs:** three wrong answers, a table that could no longer be read, a stall, and a table that `verify` calls damaged. All are fixed.

The runs shared a machine whose load average was 20 to 290, so their waits say little.

## What is new

`mixed-history-keyed` has three keyed tables: one with `newest_by`, one without, and one of Debezium's events. Its clients send upserts, late rows, ties, removals, tombstones, placeholders and deletes, on uneven keys.
Others look up, scan, read earlier versions and changes, follow, load through PyIceberg, read published snapshots from the store, consume as a group of two, and commit offsets.
Its judge takes only the order of landing from the history, and works out each version's rows from what was sent. It has the mixed history's faults. CI does not play it.

## What was found

| | bug | shown by | now |
| --- | --- | --- | --- |
| 1 | A delete in a keyed table took matching rows that no read showed. Its count was too high, and `after=` then **left out the live rows** of those keys. It needed no fault. | all five first keyed runs, and `a-delete-hides-live-rows-from-readers-of-changes` | Fixed in `7fb5db41`. The judge now demands exact counts. |
| 2 | A Kafka batch that shared a version with an engine's append was **told an offset 20 too low.** Consumers got the engine's rows there. | `shared-turns` 10107 | Its author found it too, and fixed it in `5d2ec243`. |
| 3 | PyIceberg **read a published table of 626 rows as empty.** It asks for the hint's size and then for that many bytes, so as 9 became 10 it read 1. | keyed 10211, and `a-longer-hint-leads-an-engine-to-the-first-snapshot` | Fixed in `df17a2ca`. |
| 4 | A group **did not catch up in the 52 s after the last fault.** Some partitions advanced by 25 offsets a second, and two got nothing. | keyed 10214 | Fixed in `82c47eef`: a search for a chunk gave up too early. |
| 5 | **A keyed table answered 503 for good,** through two restores, and its checkpoints stopped. A settlement with graves but no rows could not be parsed. We infer that two owners had settled at once. | keyed 10215 | Fixed in `c99051c7`, with `TestASettlementMayHaveGravesAndNoRows`. |
| 6 | After a rollback and a restore, `verify` said that **one name had landed in two versions** of a keyed table. Neither was a client's, and every answer was right. | keyed 10215, at `2331bcb5` | Fixed in `21b45d2b`: [a restore had landed a checkpoint twice](r5-replay-and-damage.md#a-restore-landed-a-checkpoint-twice). |

Smaller things:

- A removal is still remembered after a delete of its key, even if it had lost to a newer row. `after=` keeps a deleted key's removals. The page said otherwise, and was corrected.
- While parts are down, `GET /v1/tables/T` may give `rows_at_most` even for a small keyed table. The page does not say so.
- A restore that named no loss made new offsets jump in the two tables with a retention rule. No record's offset changed.
- In the first run of 10211 the group got nothing during six outages in 95 s, though other groups' commits went through between them. Bug 4, or rebalances that never had time to end, could explain that. We proved neither. The second [has since been shown, with Apache Kafka too](r5-kafka-groups.md#two-things-that-apache-kafka-does-too).

## What ran

A plus marks a trial merge of main with work that had yet to land. A seed does not fix the timing, so one pass proves no fix.

| commit | case and seed | outcome |
| --- | --- | --- |
| `dba162ae` | `replays` 10101 and `repeats` 10104, both with more groups; `lost-catalogs` 10102; `rollbacks` 10103 | All held. |
| `a6ecb877` | `replays` 10105 (more groups); `lost-catalogs` 10106 | Both held. |
| `a6ecb877` | keyed 10201 (30 s) | **Bug 1.** |
| `a9c06ce2`+ | keyed 10202 (replays, more groups), 10203 (lost catalogs, erasure), 10204 (replays, default epochs) and 10205 (pack stores, erasure) | **Bug 1** in each. With that excused, their records hold. |
| `5fe5cd58` | `shared-turns` 10107; `disks` 10108; `errands-of-damaged-packs` 10301 | **Bug 2** in the first. The others held. |
| `15ca5003` | `shared-turns` 10107; `replays` 10109 (steady, more groups) | Both held. |
| `7fb5db41`+ | keyed 10212 (pack stores, erasure); `lost-catalogs` 10110 | Both held. From here on the keyed tables are published. |
| `7fb5db41`+ | keyed 10211 (replays, more groups), twice | **Failed** for the check's own deadline, and then showed **bug 3.** |
| `ee1cf897` | keyed 10213 (lost catalogs); `replays` 10111 (upgrade, steady); `rollbacks` 10113 | All held. |
| `ee1cf897` | keyed 10214 (rollbacks) and 10215 (replays, erasure) | **Bugs 4 and 5.** |
| `ee1cf897` | `repeats` 10112 (moments) | It broke no promise, but ended in an error for lack of a consumer. |
| `88566072` | `lost-catalogs` 10115; `replays` 10116 (upgrade, steady) and 10117 (more groups) | All held. |
| `88566072` | `replays` 1 (upgrade) | **Failed,** by [the judge's mistake](changed-tests/a-jumped-offset-is-no-version.md). |
| `2331bcb5` | keyed 10215 (replays, erasure); `repeats` 10118 (moments) | **Bug 6** in the first. The second held. |
| `2331bcb5` | keyed 10214 (rollbacks) and 10216 (disks) | **Both failed,** by [the judge's mistake](changed-tests/a-static-engine-reads-the-wrong-disk.md). Their records hold with the mended one. |

Some runs also met known issues: an engine's delete beside an update, and kafka-python's sleep after a restore.

## After the last fixes

Seven histories were played at `21b45d2b`, once each, and all held: keyed 10215 (replays, erasure), 10217 (rollbacks), 10218 (replays, more groups) and 10219 (five nodes),
`replays` 10119 (more groups), `lost-catalogs` 10120 and `shared-turns` 10121. Bugs 4 to 6 had each shown in only one run, so their fixes rest more on their own tests than on these.

## The check's own mistakes

- The first model followed the page, and forgot removals at a delete. The second forgot those that had lost. The judge also stumbled over a replay's empty placeholder, and over `rows_at_most`. Each time the same records were judged again.
- The keyed consumers' [patience began too early](changed-tests/keyed-consumers-wait-for-the-last-recovery.md).
- We passed a change to the judge for upgrades, whose excuse we saw was 2 s too long. That is what failed seed 1.
- `holds-a-pack-of-many-tables-loses-nothing-once-it-is-back` took four set-ups before it could be played.

## Changed tests

Each verdict is in its file in [changed-tests](changed-tests). Two tests had become looser than they needed to be. The one of a damaged pack no longer put back a pack of many tables, so that case does.
[The sweep of more groups](r5-more-groups.md#what-failed) allowed any number of refusals, and now has a bound. The test of a level table is looser for a late rise, which we accepted.

## Not checked

- Keyed tables with over 1,500 keys or a few hundred writes a second, with retention, alterations or engines' statements, or through Spark or DuckDB. Debezium itself, its truncates and its tombstones.
- Any consumer but librdkafka, a replaced member's commit, groups' tokens, `OFFSET_OUT_OF_RANGE` and framed records. With erasure on, the keyed judge does not look for changes that a group missed.
- Publishing's erasure, `keep`, streams and outside catalog. That a raised number of groups outlives the catalog.
- Reads from the catalog's followers only by inference: the histories make more calls than a node sends to the leader, but we did not count them.
- The work on uploads and CPU only as far as every history goes through it. Nothing here ran near the peak day's load.
