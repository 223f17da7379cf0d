# The round's last checks

Someone who wrote no product code ran the long checks that CI does not, played histories with new seeds, and tried the last fixes against [the list of promises](../test/independent/promises.md).
Apart from a known bug of keyed tables, which is now fixed, no acknowledged write or committed offset was lost or doubled, and no part crashed. **One of the last fixes brought in a wrong answer,** which is fixed. **One independent scenario and one history failed,** and their causes are open.

The runs shared a machine of 32 cores whose load average was mostly 45 to 175, and once 390. So their waits say little.
**One run missed a deadline.** In `lost-catalogs` 20121, at a load average of 52 at most, kafka-python waited up to 24.5 s after a restore, while no other writer waited over 3.5 s. The judge counts that as the known `kafka-python-sleeps-on-after-an-outage`.

## What was found

**A consumer passed over expired records in silence.** `d07d377f` held a partition's start to the rows of the last expiry. If offsets 1 to 9 expired before offset 0, a fetch at 5 got record 10 and no `OFFSET_OUT_OF_RANGE`.
We saw that by reading the change, and then showed it without any fault. Keyed tables had had the bug before. It is fixed in `1aea6ff3`. No history would have found it, since none checks that error.

**`uploader-stranded` failed,** at a load average of 60 to 90. The uploader was cut off from the catalog for 2.5 s. It joined again 8 s after its eviction, wrote 9.3 s after the cut's end, and took no role in the next 23 s. The check demands that the member with the fewest turns uploads.
We infer that the node took the cut for hung commits, since that is the rule which gives a first eviction 8 s of probation, and then no role for a minute. `52f489f5` has the same rule. No log or metric shows that state.
The record broke none of the five promises, but the scenario's last three faults and its last reads were not played. It was neither changed nor run again.

**`replays` 20131 failed on `a510aa56`, and its cause is open.** The judge reported seven of librdkafka's records as acknowledged and lost. The three that it printed are there once, in version 378 of a table that gets renamed.
They were answered after 21 s with the offsets 0 to 2, which the judge takes to mean version 480. So either the offsets or the judge's reading of them is wrong. The history was not run again.

**With `sort_by`, a restore gives up the rows of a lost data file although its sorted copy has them all.** It names the loss, as it would without the copy.

## The long checks

All ran on `ecef575f`, unless a line says otherwise. They were not repeated after the later fixes.

| check | outcome |
| --- | --- |
| all 59 independent scenarios | 55 passed. `uploader-stranded` failed. `calm-then-rough`, `one` and `classic-outages` [were out of date](changed-tests/the-contract-and-a-number-in-quotes.md), and passed once corrected. |
| the simulator's `TestSeeds`, with 50,000 seeds from 9,600,000,000 | None failed, in 40 minutes of CPU. |
| its other tests but those of planted bugs, with `-seeds 5000` from 9,700,000,000 | All 45 passed, in 89 minutes of CPU. 50,000 would have taken 15 hours. |
| `make test-foreign` | Both tests passed. |
| all 45 fuzzers, for 30 s each on two cores | 44 passed. `FuzzFromNDJSON` was out of date in the same way, and passed for 60 s once corrected. Some got little done: `FuzzFromJSON` tried 182 inputs. |
| the upgrade from `52f489f5`: `test/upgrade`, and the cases `deploying` and `long/an-upgrade-*` | All 5 tests and 12 cases passed. |
| the README's `up` and its requests, on fresh clones of `ecef575f` and `6bffe10e` | The answers were those shown. |
| the README's `make test`, on a fresh clone of `6bffe10e` with 12 cores and a warm build cache | 632 jobs passed and 3 were skipped, in 13 minutes. |
| `bench --nodes 48 --cloud --store-profile s3 --faults kill,pause` | Every promise held, with 3,432,000 rows read back. Other writers stalled for 1.6 s at most. |

## Histories and errands

Each was played once, and a seed does not fix the timing. Some met the known conflict of an engine's delete beside an update.

| commit | case and seed | outcome |
| --- | --- | --- |
| `ecef575f` | keyed 20201 (lost catalogs, erasure), 20202 (replays, more groups) and 20203 (disks); `moved-packs` 20102; `pack-stores` 20103; `disks` 20104; the six older errands, 20301 to 20306; `errands-of-groups` 20310 and 20311 (disks) | All held. |
| `ecef575f` | `replays` 20101 (upgrade) | **Failed,** since [the history left out a step of the upgrade](changed-tests/the-upgrade-history-chooses-its-isolation-again.md). It held with that step. |
| `ecef575f` | `errands-of-keyed-updates` 20320 | **It showed [the known bug](r5-statements-on-keyed-tables.md):** 3 of 42 updates replaced a write. |
| `309ca8cc`, with the fixes of keyed tables and consumers | that errand, 20321; keyed 20204 and 20205 (replays, more groups), with [a judge that follows the fix](changed-tests/a-placeholder-without-a-row-is-a-reject.md) | All held. |
| `1e6a3764` | `errands` 20307; `errands-of-damaged-packs` 20308; `repeats` 20105 (moments) | All held. |
| the branch of `sort_by`, with the tables sorted and small files | `shared-turns` 20401; `lost-catalogs` 20402; `disks` 20403; `errands` 20404; `errands-of-engines` 20405 | All held. |
| `27891329` | keyed 20211 (rollbacks), 20212 (lost catalogs, erasure) and 20213 (replays, more groups, default epochs); `rollbacks` 20111; `lost-catalogs` 20112; `replays` 20113 (more groups) and 20114 (upgrade); the errands of groups 20312, of gateways 20313 and of keyed updates 20322 | All held. |
| `3740c6c8`, with all features | keyed 20221 (replays, more groups), 20222 (lost catalogs, erasure) and 20223 (rollbacks); `lost-catalogs` 20121; `replays` 20122 (more groups); `shared-turns` 20123; `rollbacks` 20124; `errands-of-keyed-updates` 20323 | All held, but for kafka-python's wait. |

`errands-of-groups` and `errands-of-keyed-updates` are new, and CI does not play them. The first has former members that go on committing, another table's token, a rising number of groups, `as_of`, and Python's `follow`.

## Single trials

These held, once each. Their scripts were not kept.

- **Spark's sink** repeated its first and second micro-batch at once, after a crash, and after a restore without a catalog. No row was doubled.
- **Sorted copies:** 96 deletes and updates by DuckDB and Spark agreed with a model, under faults and alterations. Erasure left no deleted, expired or dropped value in any of the tables' objects. A restore dropped a lost copy. A node with 1 GiB sorted 3 million rows, and peaked at 377 MiB.
- **Early marks:** both clients followed a plain and a keyed table through a proxy that broke their streams 135 times, and got each row once.

Two of these first failed by the script's own mistake. One named a delete by a producer. The other expected a new follower of the command to get rows that had been deleted before it began.

## Not checked

- The fixes of Debezium's updates of a key, of framed records' names, and of offsets after a hole in the log were only read.
- A sorted copy that is damaged and not lost, and `sort_by` during an upgrade.
- Any consumer but librdkafka under faults, and whatever has a dash in the list of promises.
- Separate machines, and any load near the peak day's.
