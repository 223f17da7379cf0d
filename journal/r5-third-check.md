# The check of damage, repeats in lanes and Kafka's columns

Someone who wrote none of them listed [the new promises](../test/independent/promises.md), P133 to P137, and checked them and the replay with seeds that no one had used.
No acknowledged write was lost, doubled or moved to another version, and no read was wrong. Three false alarms were found. Two are fixed. The third, of a restore, [got a fix](r5-replay-and-damage.md) after the check had ended.

Each run was made once. They shared eight cores of a machine whose load average was 50 to 400, so their waits say little.

## What is new

- `mixed-history-repeats` keeps three tables busy with racing and late repeats, deletes, bundles, Go's buffered writer, and Kafka records with keys, headers and timestamps. A run has 2,000 to 8,000 answers that say `duplicate`.
- `errands-of-damaged-packs` crashes all nodes under load, may take the catalog back by a moment, and cuts short or changes some of the last packs. It then starts the nodes, restores, and sends every write again.

CI plays neither.

## What ran

A commit with a plus was a trial merge of main with work that had yet to land.

| commit | case and seed | outcome |
| --- | --- | --- |
| `5328a247` | `replays` 9101 (steady), 9102, 9107 (upgrade) and 9108 (pack stores); `lost-catalogs` 9103; `rollbacks` 9104; `pack-stores` 9109 | All held. |
| `5328a247` | `disks` 9105 | **Failed**: one engine's conflict, below. |
| `e40d8216`+ | `repeats` 9201, 9202, and 9203 with default epochs | **The first two failed**: a sound catalog was refused. The third held. |
| `e40d8216`+ | `damaged-packs` 9300 to 9303 | Held. Two rounds withheld a table. |
| `54ba3cfe`+ | `repeats` 9211, 9212 (pack stores) and 9213 (kills, pauses and cuts); `replays` 9214 | **9211 failed**: a restore saw a loss. The others held. |
| `54ba3cfe`+ | 60,000 odd rows of JSON, also sent to `52f489f5`; 6,000 heads in any order, case and split, on kept connections | Both builds took the same 23,247 rows, with the same values. Each head got its own token's and table's answer. The script was not kept. |
| `3c0eac36` | `repeats` 9221; `bench --nodes 48 --scale 0.1 --cloud --store-profile s3 --faults kill,pause --traffic repeats` | Both held. The benchmark checked 348,038 rows. Other writers stalled for 4.5 s at the kill, when the p99 had been 3 s before it, and for 0.9 s at the pause. |
| `b600db41`+ | `repeats` 9231 (default epochs), 9232 (rollbacks) and 9234 (lost catalogs); `damaged-packs` 9310 to 9317 | All held. In two rounds the nodes refused the catalog. |
| `514d242f`+ | `repeats` with `FAULTS=moments` 9241, 9242 and 9243; `moved-packs` 9244 | All held. The first two made 257 acknowledged writes' versions again. |
| `92110550` | `repeats` 9251; `replays` 9253 (upgrade, with engines) | The first held. **The second failed**: two engines' conflicts, below. |
| `81853926` | `shared-turns` 9261; `repeats` 9262 | The first held. **9262 failed**: a restore saw a fork. |
| `81853926` | `damaged-packs` 9320 to 9322 | Held. |
| `850f24d3` | that benchmark at `--scale 0.2` | Held, with 687,326 rows. Other writers stalled for 0.5 s at the kill and 0.8 s at the pause. |
| `850f24d3` | `repeats` 9271 (default epochs); `replays` 9272; `lost-catalogs` 9273 | All held. `disks` 9275 was stopped part-way, to free the machine. |

Some runs also met the known conflict of an engine's delete with an update.

## What was found

- **A starting node refused a sound catalog** (P110), since the store had a name from six epochs ahead. A refused checkpoint had asked for a stamp in its own epoch, which lies in the future.
  Its author found that at the same time, and `54ba3cfe` mended it before the work landed. It did not come back.
- **After a plain crash, a restore asked for `--accept-loss`** (P109). It counted salvaged copies of writes that a checkpoint had since archived. That is old, and at the default settings needs a table that was stuck for two days.
  The run's store was not kept, so we found the cause by ruling out the others, and then showed it with one node at `3c0eac36`. That script passes at `92110550`.
- **A second restore saw "two versions 1445" and a lost delete,** and asked for `--accept-loss` (P109, P110). With that flag, every acknowledged write and delete was there.
  The uploader had been killed, and the catalog lost 0.1 s later while the holder slept. The first restore made version 1445 by its replay. The holder woke, the catalog was lost again, and the second restore was given an old backup.
  Our guess is that the woken holder stored its own 1445, of which no client was told, and that `findFork` takes the replay's ticket for one of the same history. It was seen once, with `FLAGS="--nodes 3 --store-latency 40ms"`.
- **A table's choice of snapshot isolation does not outlive an upgrade from `52f489f5`,** which accepts that property and stores nothing. So in 9253 PyIceberg refused two deletes (P63), as it should at the new default.
  The changelog now says to choose after the upgrade. `FAULTS=upgrade` still chooses before it, so it can fail in this way unless `CLIENTS=steady`.
- **PyIceberg refused its own delete with "Cannot find starting snapshot"** (P63), once. The statement took 14 s, and began just as a restore ended. With the run's short epochs its view may have lapsed, and the README lists such conflicts.
  The judge excuses those only for a 409. We did not prove that cause, and changed nothing.
- **A restore blames "the catalog's copy" of a withheld table,** and names no pack. It still asks for `--accept-loss` once the pack is back and nothing is lost.

## The check's own mistakes

- In 9201 the judge also called six writes of Go's writer refused and landed. Each was a duplicate of its own retry, which the record did not show. It now does.
- Up to 9317 the damaged packs' restore was given a `--failed-at` of 20 s ago. In the two rounds that took longer it rightly saw a loss, so they could not have shown a silent one. It now gets the time of the crash.
- Seed 9233 was given a flag that `up` lacks, and did not start.

## Not checked

- **Placeholders only thinly.** A replay must meet a delete in the moment before its stamp, and about ten did in all.
- 48 nodes at the full load, or on a quiet machine. So nothing here says what a fault costs there.
- Overload and its shedding, and the commit path at ten times the load.
- Kafka's columns for tombstones, for other producers, in `where`, in engines and after erasure. Which leaders a refusing node names, and how quickly the catalog fails over: only the 15 s were judged.
- Damaged packs on pack stores, a damaged table, and a pack that has vanished.
- The scenarios of test/independent, and whatever landed after `850f24d3`.

## After the last fixes

Someone else, who wrote none of the code, played five histories at `acbda242`, once each and side by side on eight cores. Three held and **two failed**.
None found an acknowledged write lost, doubled or moved. No record was kept, so the two causes below come from the logs and the code, and are not proved.

| case and seed | outcome |
| --- | --- |
| `repeats` 9262, with `FLAGS="--nodes 3 --store-latency 40ms"` | Held. It made 60 acknowledged writes' versions again. A seed does not fix the timing, so it may not have met the fork of before. |
| `repeats` 9401 | **Failed**: P19 `refused-and-landed`, once. |
| `replays` 9402 | Held. |
| `lost-catalogs` 9403 | Held. |
| `shared-turns` 9404 | **Failed**: P43 `expired-too-young`, once. It also met the known conflict of an engine's delete with an update. |

- **In 9401 a write landed in version 294 of `rescuing`, and the judge showed no attempt at it.** It leaves out those that got 503. So either a refused write landed, which breaks P19 and P108, or no attempt was recorded.
  The second is likelier. The last restore ended at version 295, so the write came just before the last fault, in which a node slept until about 10 s after the load had ended.
  An unnamed write waits up to 30 s in the background, and is noted only when it ends, but its process exits 1 s after the load. The first is not ruled out. To tell them apart, the client now waits for such attempts, and the judge shows every status.
  Five more runs of that seed, with records and before those two changes, all held, and none had an attempt without a note. [A later entry](r5-refused-and-landed.md) shows the gap, and audits the refusals.
- **In 9404 an expiry's version has the time 14:37:38.287, and removed rows from before 14:37:28.475,** with a `keep` of 10 s. That is 0.19 s too young by the version's time, and the judge allows 0.05 s.
  The limit comes from the clock before the search, so the rows were old enough when they went. But an expiry that takes a placeholder's place gets that convoy's time (`draft.swap`), which can be earlier.
  That is the likely cause, and it is the product's. A read with `as_of` in those 0.19 s would lack rows that were not yet due. [An expiry now takes no place](r5-placeholders.md#what-failed), and one more run of that seed held.

The three fixes since `850f24d3` were also read. No way was found for them to lose, double or move an acknowledged write.

- An answer that a name was reused now waits for its stamp. At worst it becomes `unknown`. `Superseded` also tells of another write, and outside a lane it did not wait [until later](r5-refused-and-landed.md#two-smaller-answers).
- `dropLate` drops a history's records only from a version on that a restore replayed and a later history logged, and not if a later restore gave something up. It relies on that restore having noticed any part of the log that it lacked.
- A convoy whose write has been overtaken is disbanded by the path that merging already used. Its writes are judged again by name, and land in an anchor.

## At `e2136dd8`

In an independent check of that commit, eight histories held: `repeats` 9401, 9501 and 9502, `shared-turns` 9503 and 9504, `replays` 9505, `lost-catalogs` 9506 and `rollbacks` 9507.
