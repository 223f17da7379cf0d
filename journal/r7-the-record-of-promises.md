# The record of promises

**The question.** Does this build keep what the brief and the manual promise, as clients see it under load and faults? The check is by someone who wrote none of the product.
[The list](../test/independent/promises.md) has 277 promises, of which P269 to P277 are this release's. `make test-promises` plays all the histories below with a new seed.

**The answer.** No record had a lost, doubled or reordered write, or a wrong read. Three bugs showed: one of recovery, which is fixed, and a stall and a conflict, which were listed.

## Which history judges what

| promises | history |
| --- | --- |
| The brief's five, with the 15 s and the 5 s | four scenarios of `test/independent`; `mixed-history-*` |
| HTTP, Python, the command, Java, librdkafka, kafka-python and engines, beside deletes, retention, alterations and renames | `mixed-history-*`, `holds-combined-history` |
| Old, empty, full and damaged disks, restores and pack stores | `mixed-history-disks`, `-rollbacks`, `-lost-catalogs`, `-replays`, `-pack-stores`, `-moved-packs` |
| Keyed tables | `mixed-history-keyed`, `holds-combined-history` |
| The index in memory and finders beside deletes and erasure, `newest`, depots' tokens, managed topics (P270 to P274) | each of the four freight histories |
| The new tails while the catalog is lost or goes back (P269) | `holds-freight-history-with-lost-catalogs` |
| A promoted mirror (P275) | `holds-freight-history-into-a-second-region`, `holds-a-lost-region-*` |
| A rolling upgrade from 4b71e2c3 (P276) | `holds-freight-history-through-an-upgrade`, `test/upgrade` |
| What the four earlier releases stored (P277) | `holds-what-each-release-stored-opens-whole`, `holds-an-earlier-*`, `test/formats` |

The freight history is new, since this release's features had only cases with fixed steps. Its clients only note what they send and get. The judge checks each table's last history against what writers were told, and then replays that history as the model for every read.
The earlier study's judge read all rows at the end instead, which erasure rules out. A run fails if it has met no index, no unfolded swap or no erasure.

## The runs

All shared 32 cores with other work, at load averages of 170 to 330, on builds from the last day before the release.

| freight history, five seeds each | faults | acknowledged writes | reads | Kafka records | result |
| --- | --- | --- | --- | --- | --- |
| under faults | 105 | 16,193 | 12,971 | 37,142 | holds |
| with lost catalogs | 21 | 14,140 | 10,059 | 40,778 | holds |
| through an upgrade, whose restarts count as faults | 214 | 35,525 | 28,274 | 40,458 | holds |
| into a second region | 134 | 34,507 | 29,635 | 40,869 | holds. Of 3,413 writes that were sent again, the copy had lacked 1,128 |

With four seeds, 1,747 answers of the four earlier releases were the same on this build: at once, after `finish-upgrade`, after a checkpoint and after a restore.

`make test-promises` ran once, with the seed 1799596071, and 27 of its 29 jobs passed. Its 14 mixed, keyed and combined histories made 21 million checks. It took 21 minutes and 73 minutes of CPU, and the queue expects 9 minutes on idle cores.

## What broke

- **A damaged catalog member panicked at every start (P11, P78). Fixed.** A repeat of `mixed-history-disks` flipped a bit in a record's place in its transaction, which no checksum covers, and so two records had one revision. The member's own check took equal keys for sorted, and etcd's did not.
  The other two members served on, and nothing was lost. The test is `TestAnOnlyMemberLeavesADamagedDiskAlone`, which panicked in the same way before the fix.
  Running etcd's whole check of the pages first would cover more. But it panics while its own goroutine still reads, so it can't be recovered from safely. Other damage to the pages' structure may therefore still need `--replace`.
- **kafka-python waited 26.3 and 27.6 s (P5, P72),** in `mixed-history-disks` and `-moved-packs`, each time after all nodes had been down for 12 s. Every record landed, and no other client waited over 4 s.
  That fits the listed `kafka-python-sleeps-on-after-an-outage`. With the manual's `reconnect_backoff_max_ms=1000` and the same seed it waited 4.0 s at most, though a seed does not fix the timing. The judge excuses this only right after a restore, and was left so. A new seed can fail on it.
- **An engine's delete of an updated row got a conflict (P7),** once each in two histories. That is the listed `engine-delete-of-an-updated-row-gets-a-conflict`.

Three findings were the new tests' own mistakes. A follower resumed without the generation, and so rightly got a plain read first. The judge did not know [a replay's empty append](../docs/reference/restore.md).
And 08d015a had sent a repeat to the next table of its name, where this build finds the original.

## The judge is judged

Each freight run forges its own record in 20 ways, such as a lost write, a deleted row in a lookup or another depot's row, and fails unless each is reported by its right name. None was missed.
A build whose index missed one granule in a hundred was caught in 40 s of load, with 123 wrong answers. The older judges have forgeries of their own.

## Promises that were reworded

| | against 4b71e2c3 | verdict |
| --- | --- | --- |
| P58 | Narrower: a keyed table's tombstone with an unclear key fails its batch. | Users gain, since it was acknowledged and the row stayed. The changelog has the step. |
| P144 | Wider: deletes bring tombstones. | A gain. The changelog has the new 410 across an earlier delete. |
| P147 | Narrower. Erased changes and deleted keys' rows were left out before too, and now a tombstone comes. Expired rows are left out. A table with rows of both kinds refuses consumers. | Copies that were silently wrong are right or refused. A consumer that keeps no copy only loses, and stops until its `client.id` changes. The changelog has that step. |
| P148 | Narrower: placeholders are no longer filled in. | [Filling gave wrong values.](r7-debezium-sends-whole-rows.md) Every mirror needs `REPLICA IDENTITY FULL` before the upgrade, as the changelog says. |
| P189 | A refusal in place of a reject. | A gain, since the reject left a stale row. The changelog has the step. |
| P196 | One more code. | A gain: Java splits the batch and no longer fails it. It needs no step. |

None is to be undone. But P58, P147 and P148 each stop a program that followed the earlier manual, until its owner takes the step.

## What no record covers

- The peak day's load, more than five nodes under these histories, and more than two minutes of load. The freight history judges no waits.
- Real power cuts, stepped clocks, and real cloud stores.
- P163 to P268, TLS, JWTs, quotas, Debezium, Spark, and the Go client's writer. No history here judges them.
- Managed topics' `retention.ms`, tombstones and deletion under faults, and their clients other than librdkafka. Depots' tokens at the Kafka door.
- That erased values have left the store. The freight history sees only that their versions get 410.
- Faults of the catalog or the store while releases are mixed, or beside the mirror. In earlier releases' data: groups' offsets, and keyed tables as consumers get them.
