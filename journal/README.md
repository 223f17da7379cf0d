# The journal

One entry for each decision: the problem, the options with their figures, the choice, and the guesses that were wrong.
An entry tells how things stood when it was written; [docs/](../docs/README.md) says how they are now.
For the heart of it, read the baseline, shared turns, fencing and liveness.

## Old words

Entries stay as they were written, and the older ones use words of our own that the code and the documents have since dropped.
[CONTRIBUTING.md](../CONTRIBUTING.md#glossary) explains today's.

| an entry says | now |
| --- | --- |
| shared turns | group commit under a Ricart-Agrawala turn (still `--turns shared`) |
| hand-in; try | forward; attempt |
| a write's name; ledger; desk | idempotency key, or producer and sequence; dedup index; table state |
| riding; carrier, passenger, pool | hedging; an uploader, a node that uses it, and all of those together |
| borrow, lend | the peer cache |
| gate, turnstile | admission control |
| upkeep; merge; merged file | maintenance; compaction; data file |
| clean-up, sweep | garbage collection |
| keeper, deputy, chore | owner, standby, job |
| pulse; roll call; in touch | heartbeat; indirect probe; has quorum |
| shelf; piece | manifest chunk; segment |
| watermark; anchor | rollback marker; cluster-id object |
| the floor | a plain commit |

The names of packages, tests and scripts in an entry are also those of its time. `--gather`, `--pool` and `--hedge` gave way to `--put-budget`.

## 1. A running cluster, with classic turns

- [Tickets](1-tickets.md): Ricart-Agrawala when members change and messages are lost.
- [Liveness](1-liveness.md): who may declare a node dead.
- [Fencing](1-fencing.md): one comparison covers the holder and every uploader.
- [The version record](1-version-record.md): what one swap puts into the catalog.
- [The file of one write](1-small-files.md): the cost of parsing rows and making Parquet.
- [Bodies and errors](1-api-bodies-and-errors.md): admitting a body in steps, and what `not_written` promises.
- [One secret](1-one-secret.md): mutual TLS without certificate files.
- [The bundled store](1-bundled-store.md): a log, so that many PUTs share an fsync.
- [The S3 client](1-store-client.md): the SDK's signer without its client, and hedged GETs.
- [The bundled catalog, and `up`](1-bundled-catalog-and-up.md): embedding etcd, and leaving no process behind.
- [The benchmark](1-benchmark.md): a load that is cheap, can't flatter, and checks every row.
- [The baseline](1-baseline.md): classic turns hold the rate, and miss the latency six times over.

## 2. Proving the promises

- [A model and a simulator](2-model-and-simulator.md): and how we know that they can fail.
- [The history checker](2-history-checker.md): judging a run only by what clients saw.
- [A catalog member that has forgotten](2-forgetful-catalog-members.md): an old or empty disk must not vote.
- [An older catalog](2-older-catalog-and-restore.md): noticing one, and restoring from a backup.
- [Changed tests](2-changed-tests.md): each change to a fault test, judged by someone who did not make it.
- [Faults on separate machines](2-separate-machines.md): what a lost catalog leader set off.
- [Bugs found](2-bugs-found.md): each one, and the layer of tests that found it.

## 3. Making writes fast

- [Shared turns](3-shared-turns.md): hand files in to the end of the line, instead of claiming.
- [Ways of taking turns](3-ways-of-taking-turns.md): shared and classic turns against etcd's lock and plain retries.
- [Turn length](3-turn-length.md): it costs messages, and does not show in the wait.
- [Where names live](3-where-names-live.md): packed in the version record, or a catalog key each.
- [Packs and hedging](3-packs-and-hedging.md): overtaking a slow PUT with one that was going anyway.
- [Pooled uploads](3-pooled-uploads.md): twelve nodes share their packs, for a quarter off p99 and half the PUTs.
- [Uneven traffic](3-uneven-traffic.md): bursts, backlogs, a slow store, and one very hot table.
- [Stalls](3-stalls.md): how long other writers wait when a node fails, and overload.
- [Overload](3-overload.md): refusing by the length of the queue, and keeping a flooded node in touch.
- [Wake-ups](3-wake-ups.md): where a nearly idle node's CPU went.

## 4. Tables that run for ever

- [Checkpoints and merges](4-checkpoints.md): when, how large, and what they cost.
- [Archived names](4-archived-names.md): knowing a repeat after its record has left the catalog.
- [Clean-up](4-clean-up.md): deleting by epochs, never by a clock.
- [Merged files](4-merged-files.md): splicing row groups, and checksums for ranges.
- [Lookups](4-lookups.md): finding one parcel in 11 million rows.
- [Reading from the holder](4-reading-from-the-holder.md): the newest rows without the store, and DuckDB's scan.
- [Memory](4-memory.md): a peak and a creep that only a long run shows.
- [Following](4-following.md): telling a follower how far it has got.
- [Publishing for Iceberg](4-iceberg-publishing.md): making metadata for a table whose head never stands still.
- [Iceberg engines](4-iceberg-engines.md): two gave wrong answers over valid metadata.

## 5. A product

- [CSV and Arrow](5-csv-and-arrow.md): parsing what clients that we can't trust send.
- [Loading without state](5-load-without-state.md): a killed load lands every row once.
- [Tokens](5-tokens.md): revocation within seconds, at no cost to a write.
- [The status page](5-status-page.md): showing a cluster that no one node knows.

## 6. At scale

- [The rivals](6-rivals.md): a fair comparison with Iceberg, Delta Lake and DuckLake.
- [Ten times the load](6-ten-times.md): three limits, and two remedies that failed.
- [A thousand nodes](6-thousand-nodes.md): what breaks first, in the simulator.
- [The first round's benchmarks](6-benchmarks.md): every run, and every target.

## Round 2

- [Telling the inputs of a load apart](r2-1-load-identity.md): Hive partitions, and files that look alike.
- [A few bytes that stand for many rows](r2-1-memory-of-rows.md): long values, added columns and empty rows, within 1 GiB.
- [Requests that never finish](r2-1-doors.md): revocation, slow bodies and strangers' headers.
- [An Iceberg history that engines can't misread](r2-1-iceberg-history.md): appends, gaps, and ClickHouse.
- [Testing with data unlike the benchmark's](r2-1-model-based-test.md): a model of a table, a second Parquet reader, and every bound.
- [Refusing the old format, and restoring tables that have ids](r2-2-old-format-and-restore.md): signs that cost no write, and ids that never come again.
- [Rolling upgrades](r2-2-rolling-upgrades.md): a format version in the view, who raises it, and fields from the future.
- [The data model](r2-2-data-model.md): what tags cost, a head that etcd can compare, and ids for tables and rows.
- [Maintenance for a few PUTs a second](r2-3-maintenance.md): when checkpoints are due, the peer cache, and collecting packs without reading tails.
- [A write's rows as a compact batch](r2-3-batches.md): the format, field ids, and the CPU of parsing and merging.
- [Measuring the whole cost](r2-3-measuring-cost.md): the bill, the imitated S3, and the generator's own CPU.
- [A turn for a group of tables](r2-3-groups.md): designs A and B, three shapes of transaction, and why there are four groups.
- [Uploads](r2-3-uploads.md): few uploaders, frequent packs, one budget, and a slow store that looked like a dead uploader.
- [From a working write path to the targets](r2-3-results.md): where the bottleneck went, and why more cores made a node slower.
- [Followers, and readers that stall](r2-4-followers.md): one poll and one encoding for thousands of followers, and who gives way.
- [Overload](r2-4-overload.md): slow against overloaded, fair and cheap refusals, a store that throttles, and a sudden start.
- [A dedup index of any size](r2-4-dedup-index.md): summaries in blocks, rebuilding from the history, a warm successor, and one stuck table.
- [Quick verdicts that are not jumpy](r2-4-quick-verdicts.md): a stall of 0.7 s, blips, and a store that hangs.
- [A sluggish catalog, and nodes whose swaps hang](r2-4-sluggish-and-hung.md): relative evidence, trial swaps, and heartbeats as reads.
- [What people send](r2-5-what-people-send.md): which spellings are no guess, and ignoring fields without losing a new column.
- [Backfill](r2-5-backfill.md): Parquet as Arrow, null markers, NaN, and frames of any size.
- [A door for Kafka producers](r2-5-kafka.md): streams that expire, a bad batch among five, and what librdkafka can still double.
- [A token for each of 100,000 depots](r2-5-tokens.md): changes filed by page, marked secrets, a producer's own keys, and one token's flood.
- [15,000 TLS connections on one node](r2-5-connections.md): parking idle ones, and pacing handshakes.
- [Deletes, erasure and retention](r2-6-deletes.md): exact counts without retries, a digest that can be shredded, and where values hide.
- [A table of real age](r2-6-old-tables.md): one index over many files, and why Iceberg still has one manifest.
- [Dropping and renaming tables and columns](r2-6-drop-and-rename.md): generations, a condition that must stay false, and duplicates from a dropped table.

## Round 3

- [Deletes and restores that took or hid too much](r3-1-deletes-and-restore.md): filters, repeats, notes in the store, and a refused upgrade.
- [Why a paused store or catalog died in `outages`](r3-1-outages.md): an orphaned process group.
- [Erasure down to the bytes on disk](r3-1-erasure.md): the bundled store's log, dropped columns, and files that outlast their epoch.
- [Wrong or changed values](r3-1-values.md): a changelog that fails at a delete, when a number is a double, and a bug of PyIceberg's.
- [Sets of row ids, and what a ping waits for](r3-1-row-sets-and-pings.md): a quadratic check, probes that pass other messages, and one copy of the deleted ids for all readers.
- [A full catalog](r3-1-full-catalog.md): what is refused and when, clearing etcd's alarm, and roots without their columns.
- [The model](r3-2-model.md): streams, trial swaps and the new holder, and how two searches were made to fit.
- [A depot's life](r3-5-depots.md): loading with a bound token, the last sequence, one address for all Kafka doors, and what the status page remembers.
- [Rejects](r3-1-rejects.md): a second table inside the first, which shares its versions and all its code.
- [What a Kafka producer could still double](r3-1-kafka-repeats.md): the same faults against Kafka itself, streams kept for ever, and an epoch that wraps.
- [One state machine for the write path](r3-2-one-machine.md): answers that wait for the next swap, one state of the store, and one meaning of unfit.
- [One account of work in progress](r3-2-account.md): who gives way, pacing a client that slows others, and what depots get beside twenty bad neighbours.
- [Floods and recovery](r3-2-overload.md): checkpoints that yield, one rule for a lack of CPU, and admission in the simulator.
- [Uploads](r3-2-uploads.md): large writes in packs of their own, a budget that needs no delivery, and every rule removed in turn.
- [Slow nodes, hung swaps, lost packets and a lack of CPU](r3-2-slow-and-hung.md): comparing round trips, a trial swap as evidence, and TCP's timers.
- [Packs on two of three stores](r3-3-pack-stores.md): when the third is asked, how a store is known, and one state for empty, old and replaced stores.
- [Gaps, the third copy and a second swap](r3-3-gaps-and-swaps.md): where the last 30 ms go, and why 4 of them were left.
- [The CPU of checkpoints and compactions](r3-4-maintenance-cpu.md): equal row groups, less garbage, a page writer of our own that was removed, and huge pages that did not help.
- [One connection layer](r3-4-connections.md): one bound for both doors, net/http's parser without its server, and floods of clients that give up.
- [An attack on the doors and the account](r3-4-attack.md): unread answers, strangers who ask for metrics, unknown tables, and what still slows others.
- [Planted bugs](r3-2-planted-bugs.md): which rules of the write path had no test, which were deleted, and how the patches are applied.
- [Lost swaps, many slow nodes and ten thousand tables](r3-2-stalls.md): when a swap is sent twice, whom a node compares itself with, and a quadratic read.
- [Engines' definitions](r3-6-definitions.md): a table that is born dropped, several changes in one version, and what DuckDB takes for granted.
- [Engines' statements](r3-6-statements.md): a location that names the view, pins that move, bounds on foreign files, and DuckDB's delete files.
- [Store keys for engines](r3-6-store-keys.md): one mechanism for Amazon and the bundled store, a staging folder for each token, and what each engine needs in a load.
- [Ten, thirty and a hundred times the load on separate machines](r3-4-separate-machines.md): hot tables that shared an owner, repeats after a loss of power, four groups as the ceiling, and the drift at ten times. [Earlier runs](r2-separate-machines.md).
- [Lineage columns, delete files, and two slow paths](r3-6-lineage.md): ids in every file, delete files found by their contents, live copies, sparse rows, and a lookup with a new owner.
- [Mistakes that can be mended, and deletes of any size](r3-5-mistakes.md): which expired rows stay, a delete that the holder knows only by its range, and why a producer's index can't stay level.
- [One version that adds and removes rows](r3-6-edits.md): parts that are ordinary writes, a conflict that only the origin declares, and an insert of 1 GiB.
- [The type json, the rescue column and earlier names](r3-5-dirty-rows.md): why a stale node misplaces no value, a bound that refuses, and what a clean write costs.
- [The number of groups](r3-4-groups.md): what sixteen cost at the usual load, and a frozen node that kept its old number.

## Round 4: one entry for each bug

- [A run of alterations made clients' writes fail with 409](r4-29-clients-saw-conflicts.md)
- [A client took an earlier call's landing for its own, and lost a write](r4-29-former-table-swallowed-a-new-write.md)
- [A Kafka batch landed again once its table was erased or forgotten](r4-29-kafka-batch-outlived-its-table.md)
- [A Kafka record was dropped when its producer's epoch came round](r4-29-kafka-epoch-wrap.md)
- [Hanging up after a join doubled a plain Kafka producer's records](r4-29-kafka-hang-up-doubled-records.md)
- [kafkajs lost acknowledged records whenever a node stopped](r4-29-kafkajs-lost-records.md)
- [Open: an idempotent kafkajs producer doubles a record without a key, or stalls, after a lost answer](r4-29-kafkajs-retries-differ.md)
- [kafkajs's sends took each other's numbers, and failed](r4-29-kafkajs-sends-took-each-others-numbers.md)
- [Two of kafkajs's sends could each land in part, and block each other](r4-29-kafkajs-sends-landed-in-part.md)
- [A late first attempt undid a later change](r4-29-late-attempt-undid-a-change.md)
- [A late rule landed after `retain --off`](r4-29-late-rule-followed-retain-off.md)
- [Open: librdkafka doubles a record after its own timeout](r4-29-librdkafka-doubles-after-a-timeout.md)
- [One wrong clock expired young rows for good](r4-29-one-clock-expired-young-rows.md)
- [Nodes of one name did not wait for each other's clocks](r4-29-namesakes-skipped-the-wait.md)
- [One node's flags shortened a promise for the whole cluster](r4-29-one-node-changed-settings.md)
- [Healthy pipelined requests were refused as too late](r4-29-pipeline-was-too-late.md)
- [A Kafka producer without idempotence was reordered when nodes joined](r4-29-plain-producer-reordered.md)
- [A join moved the partitions of Kafka producers without idempotence](r4-29-kafka-partitions-stay.md)
- [A load or a large frame was split over two tables](r4-29-pieces-straddled-two-tables.md)
- [A repeated delete was refused once its column was renamed](r4-29-repeated-delete-after-a-rename.md)
- [kafka-python is stuck for good after its delivery timeout](r4-29-kafka-python-after-its-delivery-timeout.md) (open)
- [One refusal blocked a plain Kafka producer's partition](r4-29-plain-producer-stuck.md)
- [A repeat got wrong counts, or was refused](r4-29-repeat-got-wrong-counts.md)
- [A repeat outlived its key, and landed again](r4-29-repeat-outlived-its-key.md)
- [A retry landed in two tables](r4-29-retry-landed-in-two-tables.md)
- [A new rule took the last rows from before it for good](r4-29-rule-took-earlier-rows.md)
- [Suspicions that a write lands twice, not at all, or late](r4-29-suspicions.md)
- [Undrop brought back the wrong table](r4-29-undrop-took-the-wrong-table.md)
- [A redirect turned the drop of a column into that of its table](r4-30-a-redirect-dropped-the-table.md)
- [An exported variable beat a typed flag](r4-30-a-variable-beat-a-typed-flag.md)
- [Two absences were still believed from an old store](r4-30-absences-that-were-still-believed.md)
- [Some changes were acknowledged without a stamp](r4-30-acknowledged-without-a-stamp.md)
- [A restore took a lost file's rows from an abandoned history, and passed over a sound input](r4-30-attack-on-lost-files-inputs.md)
- [An attack on saved marks, notes of pack stores and misplaced manifests](r4-30-attack-on-marks-and-notes.md)
- [Five faults of restores that are cut short, or lack only maintenance](r4-30-attack-on-restores-in-a-row.md)
- [Four faults of the version log's watch and gaps](r4-30-attack-on-the-logs-gaps.md)
- [Five faults of the version log](r4-30-attack-on-the-version-log.md)
- [`backup` overwrote any file](r4-30-backup-overwrote-any-file.md)
- [A catalog member voted with files that had been rolled back in place](r4-30-catalog-member-rolled-back-in-place.md)
- [Catalog members deleted their sound disks before there was another copy](r4-30-catalog-members-deleted-sound-disks.md)
- [A catalog that was rolled back by a moment lost acknowledged writes](r4-30-catalog-rolled-back-by-a-moment.md)
- [A checkpoint brought in a file that a snapshot of the store had replaced](r4-30-checkpoint-across-a-store-snapshot.md)
- [One damaged record kept the bundled store from starting](r4-30-damaged-log-record.md)
- [A damaged metadata file failed every load of its table](r4-30-damaged-metadata.md)
- [An empty pack store was taken for another, and stopped a restore](r4-30-empty-pack-store-took-anothers-name.md)
- [Equal writes hid a lost one from a restore](r4-30-equal-writes-hid-a-loss.md)
- [A flipped bit in the log's last batch dropped acknowledged objects](r4-30-flipped-bit-in-the-last-batch.md)
- [A full store acknowledged versions without their log](r4-30-full-store-acknowledged-without-the-log.md)
- [A full store kept its garbage for good](r4-30-full-store-kept-its-garbage.md)
- [A full store could not be emptied, and kept nodes from starting](r4-30-full-store.md)
- [A filter on the drop of a column was ignored](r4-30-ignored-parameters.md)
- [A delete that outlasted its marker had a sound store refused](r4-30-late-delete-made-the-store-old.md)
- [A move of the packs made an old catalog pass for the current one](r4-30-a-move-hid-an-old-catalog.md)
- [Nodes stayed with a pack store that had been replaced by its copy](r4-30-a-pack-store-replaced-by-its-copy.md)
- [Open: an empty catalog member can exit at its start](r4-30-an-empty-member-exits.md)
- [A power cut at a promotion stopped the catalog](r4-30-a-power-cut-at-a-promotion.md)
- [Open: a learner that is ahead after a power cut stops the catalog](r4-30-a-learner-ahead-stops-the-catalog.md)
- [Open: a lost manifest after a restore undoes earlier deletes](r4-30-lost-manifest-after-a-restore.md)
- [Catalog members in doubt elected a leader without the best log](r4-30-members-elected-without-the-best-log.md)
- [A rebooted catalog member waited for ever beside one that was copying](r4-30-a-learner-kept-its-lost-leader.md)
- [A catalog member that had just been given its vote denied its log](r4-30-promoted-member-denied-its-log.md)
- [Deletes on a slow store got 504 for minutes after it had restarted](r4-30-looks-outlasted-a-store-restart.md)
- [A lost catalog cost the last writes](r4-30-lost-catalog-costs-the-last-writes.md)
- [One lost list of removed rows cost the whole table](r4-30-lost-list-ends-table.md)
- [The repeat of a delete was told that its key had been reused, after the store had lost its marker](r4-30-lost-marker-refused-a-repeat.md)
- [One lost pack ended a table for good](r4-30-lost-pack-ends-table.md)
- [A lost run of the dedup index stayed lost if no write needed it](r4-30-lost-run-stayed-lost.md)
- [A restore did not say which tokens and namespaces it had lost](r4-30-lost-tokens-went-unnamed.md)
- [Another table's object passed for the one whose place it took](r4-30-misplaced-objects.md)
- [A node that slept through a restore went on with its old memory](r4-30-node-sleeps-through-restore.md)
- [A node that slept, or a raised revision, got past the guard against an old catalog](r4-30-old-catalog-outruns-guard.md)
- [A commit that was refused on an old store landed later](r4-30-old-store-refused-a-commit.md)
- [An old, empty or copied store took writes](r4-30-old-store.md)
- [Pack stores never copied a pack again, and two empty ones took writes](r4-30-pack-stores-lose-copies.md)
- [A node with its own addresses for two silent pack stores ended at its start](r4-30-silent-pack-stores-ended-a-start.md)
- [Readers saw a version that a rollback could undo unnoticed](r4-30-readers-saw-unstamped-versions.md)
- [The repeat of a creation heard that it was done, before the store had a stamp](r4-30-repeat-heard-of-an-unstamped-creation.md)
- [The repeat of a removal heard that it was done, before the store had a stamp](r4-30-repeat-heard-of-an-unstamped-removal.md)
- [A longer epoch erased dropped tables and deleted rows early](r4-30-longer-epochs-erased-early.md)
- [A cluster's prefix kept deletes out of the full store's reserve](r4-30-reserve-depended-on-the-prefix.md)
- [After a restore, a late request brought an old retention rule back](r4-30-restore-let-an-old-rule-back.md)
- [A restore changed answers without a word](r4-30-restore-changes-answers.md)
- [A restore destroyed a newer or a live catalog](r4-30-restore-destroys-live-catalog.md)
- [A restore forgot which tables had had a name](r4-30-restore-forgot-former-names.md)
- [After one restore, the next gave up rows that were in sound files](r4-30-restore-gave-up-sound-rows.md)
- [A restore took what was lost for what had never been](r4-30-restore-loses-silently.md)
- [A restore exited 0 and left a table that used a damaged manifest](r4-30-restore-overlooked-damage.md)
- [A restore on a copy of the store outranked the store's own history](r4-30-restore-on-a-copy-outranked-the-store.md)
- [A restore missed nodes that woke, an erasure, and an old release's revocations](r4-30-restore-missed-what-the-store-did-not-show.md)
- [A restore took the wrong pack stores, and a rehearsal deleted the real packs](r4-30-restore-took-the-wrong-pack-stores.md)
- [A restore overlooked the pack stores, and lost writes silently](r4-30-restore-overlooked-the-pack-stores.md)
- [A restore overlooked the packs in a main store from before a move](r4-30-restore-overlooked-the-main-stores-packs.md)
- [Open: a restore overlooks pack stores that nothing names](r4-30-pack-stores-that-nothing-names.md)
- [A second restore preferred the main store's history to the pack stores'](r4-30-second-restore-prefers-the-main-store.md)
- [Open: a node can be refused beside a pack store that has moved](r4-30-a-node-is-refused-beside-a-moved-pack-store.md)
- [A restore gave up rows that were in a lost file's inputs, if any row had been erased](r4-30-restore-passed-over-inputs-with-erased-rows.md)
- [A revocation was acknowledged that only the catalog knew of](r4-30-revocation-was-not-noted.md)
- [The bundled store reported rot as a passing fault](r4-30-rot-as-500.md)
- [A flipped bit in a catalog member's database was served](r4-30-rot-in-the-catalog-was-served.md)
- [A pack store that was down kept nodes from starting](r4-30-silent-pack-store.md)
- [A change got 504 on a healthy cluster, behind its own client's listings](r4-30-stamp-queued-behind-its-own-client.md)
- [The status page made up figures while it held a table back](r4-30-status-page-made-up-figures.md)
- [A snapshot of the store passed behind a proxy, or if it lacked only a checkpoint](r4-30-store-restart-went-unseen.md)
- [A snapshot of the store passed if the last swap had brought in an older object](r4-30-store-snapshot-behind-a-late-swap.md)
- [A snapshot of the store from the last moment took writes](r4-30-store-snapshot-of-the-last-moment.md)
- [A snapshot of the store was accepted once its last epoch had closed](r4-30-store-snapshot-outwaited-its-refusal.md)
- [The bundled store deleted its large objects when its log was missing](r4-30-store-without-log.md)
- [A swap that was held up across a restart of the store landed without its pack](r4-30-swap-across-a-store-restart.md)
- [Nodes and commands deleted from a store that they had not checked](r4-30-unchecked-deletes.md)
- [One unreadable root failed the list of tables and every backup](r4-30-unreadable-root.md)
- [`verify` passed a catalog that the nodes refused as old](r4-30-verify-passed-an-old-catalog.md)
- [One long tail kept the version log from giving any stamp](r4-30-version-log-held-up-all-tables.md)
- [An engine's append got a conflict](r4-31-appends.md)
- [Every engine's commit got 409 after a restore](r4-31-commits-across-a-restore.md)
- [A delete was acknowledged, and left an updated row or a matching row of an earlier version](r4-31-deletes.md)
- [DuckDB read an old snapshot, and its DELETE removed nothing](r4-31-duckdb.md)
- [One fast clock stopped Spark's commits](r4-31-fast-clock-stopped-spark.md)
- [A follower was given a mark past rows that it had missed](r4-31-followers-passed-gaps.md)
- [Incremental reads skipped rows after a delete, or went on in another table](r4-31-incremental-reads.md)
- [One snapshot had new columns over outdated files](r4-31-new-columns-over-old-files.md)
- [Two overwrites of an empty table by PyIceberg both stayed](r4-31-overwrites-of-an-empty-table.md)
- [Overwrites lost and doubled rows](r4-31-overwrites.md)
- [A pin hid acknowledged writes from later statements](r4-31-pins.md)
- [PyIceberg's filters were wrong after an alteration](r4-31-pyiceberg-filters.md)
- [A resumed read skipped live rows](r4-31-reads-resumed-by-count.md)
- [A refused commit landed later, and one that had landed was refused](r4-31-refusals.md)
- [An overwrite that was refused lost rows when it was run again](r4-31-refused-dataframe.md)
- [An earlier version showed NULL for a column that was renamed since](r4-31-renamed-column-read-as-null.md)
- [An alteration that had landed was told that it had failed](r4-31-repeated-alteration.md)
- [An engine was told that it had dropped a column which was still there](r4-31-stale-alteration-of-a-reused-name.md)
- [An engine was told that it had dropped a column which was still there in another case](r4-31-stale-drop-of-a-name-in-another-case.md)
- [A delete with `!=` removed rows that had a null](r4-31-statistics.md)
- [A loader's note in a snapshot's summary was acknowledged and dropped](r4-31-summaries.md)
- [A slow holder's clock stopped retention, and the other suspicions](r4-31-suspicions.md)
- [Time travel showed another moment](r4-31-time-travel.md)
- [Spark's TRUNCATE was refused beside appenders, and an empty overwrite lost rows](r4-31-truncate-beside-appenders.md)
- [What engines can still run into](r4-31-what-is-left.md)
- [A new column stopped PyIceberg's appends and followers](r4-31-withheld-too-much.md)
- [A Python frame landed once whole and once in pieces](r4-32-a-frame-landed-in-two-forms.md)
- [`load`'s notes missed three changed or mistaken files, and a damaged one stopped loads for good](r4-32-attack-on-the-notes.md)
- [The clients changed values before a node could refuse them](r4-32-clients-changed-values.md)
- [Large floats gained invented digits](r4-32-floats-gained-digits.md)
- [Types that `load` had inferred changed values](r4-32-inferred-types-changed-values.md)
- [`load` moved Spark's old days, and three more values were changed](r4-32-julian-days-and-filters.md)
- [`load` turned DuckDB's infinity into a day](r4-32-infinite-dates.md)
- [Python's large frames were invisible to `last_sequence`, and a replay could land twice](r4-32-large-frames-had-other-names.md)
- [`load` was right only on the machine that had its notes](r4-32-load-depended-on-its-machine.md)
- [`load` said "loaded nothing" after its own retry](r4-32-load-disowned-its-retry.md)
- [`load` doubled a file that had lost a column, and an earlier release's with other quotes](r4-32-load-doubled-narrowed-and-requoted-files.md)
- [`load` doubled a corrected file, and skipped a look-alike](r4-32-load-mistook-one-file-for-another.md)
- [`load` stored a line that a pipe had cut off](r4-32-load-stored-a-cut-line.md)
- [More values were changed on their way in](r4-32-more-values-changed-on-the-way.md)
- [`load` stored wrong numbers from DuckDB's Parquet, and took a shortened file for whole](r4-32-parquet-was-misread.md)
- [The documented way to reload rejects destroyed them](r4-32-rejects-were-lost-when-reloaded.md)
- [Behind a redirect, commands confirmed changes that were never made](r4-32-redirects-passed-for-success.md)
- [After a fork, the Python client took other processes' answers](r4-32-python-client-after-a-fork.md)
- [Five small things that had no case](r4-32-seen-by-hand.md)
- [A client's token became the admin token](r4-33-a-clients-token-became-admin.md)
- [One Arrow write of 35 KB exhausted a node](r4-33-arrow-shared-offsets.md)
- [A manifest list of 600 bytes stopped every commit on a node, or killed it](r4-33-avro-schema.md)
- [A stranger killed the bundled catalog with unfinished handshakes](r4-33-catalog-handshakes.md)
- [An admin of one table exhausted the catalog's memory](r4-33-catalog-memory.md)
- [An admin of one table filled the catalog for five days](r4-33-catalog-room.md)
- [Chosen values stalled other tables' loads](r4-33-colliding-values.md)
- [Ambiguous framing kept its connection, and panics were not contained](r4-33-connections.md)
- [An empty or null list of tables gave a token for all tables](r4-33-empty-means-all.md)
- [A write token killed a node with commits that waited](r4-33-decoded-commits.md)
- [Uploads that were never sent stopped all writes](r4-33-empty-uploads.md)
- [A read token killed a node with follows, or took all of them](r4-33-follows.md)
- [A forged pin made `restore` fail for the whole cluster](r4-33-forged-pin.md)
- [An admin of one table exhausted a node with lists of empty columns](r4-33-json-values.md)
- [A busy table's swaps exhausted the catalog's memory](r4-33-large-swaps.md)
- [A catalog member that copied an idle catalog never began to serve](r4-33-idle-copy.md)
- [One lz4 batch overflowed a node's stack](r4-33-lz4-stack.md)
- [An engine's Parquet file killed or occupied a node](r4-33-parquet-pages.md)
- [A stranger could keep peers from connecting to a node](r4-33-peer-handshakes.md)
- [A revoked token's keys replaced the rows of its successor's commit](r4-33-revoked-keys.md)
- [A few scattered deletes took every node past 1 GiB](r4-33-scattered-deletes.md)
- [Long names of staged files kept another table's deleted values in the store](r4-33-staged-names-block-erasure.md)
- [A read token, or a stranger, killed the bundled store](r4-33-store-memory.md)
- [A write under a delete's key left the delete's outcome unknown](r4-33-write-took-a-deletes-key.md)
- [A pause hid an overspend of the budget](r4-34-a-pause-hid-an-overspend.md)
- [The limits that had been written into promise 4](r4-34-admitted-limits.md)
- [An attack on the new membership rules found eight more faults](r4-34-attack-on-membership.md)
- [The attack on the fixes for takeovers and long tails](r4-34-attack-on-takeovers-and-long-tails.md)
- [The benchmark blamed an outage on the next fault](r4-34-bench-blamed-the-next-fault.md)
- [A paused leader of the catalog was blamed on the store](r4-34-catalog-was-blamed-on-the-store.md)
- [Under classic turns, a node that could commit nothing said that it was ready](r4-34-classic-node-without-its-reads.md)
- [The Go client gave up beside a frozen node, or waited on it for ever](r4-34-client-waited-on-a-frozen-node.md)
- [A crowded catalog refused all writes for 40 s after the fault had ended](r4-34-crowded-catalog-was-slow-to-recover.md)
- [Epochs stood still while the nodes kept restarting](r4-34-epochs-stood-still.md)
- [The first node to return expired young rows by one machine's clock](r4-34-first-node-to-return-expired-young-rows.md)
- [Nodes that flapped stopped all writes, or kept a healthy node out](r4-34-flapping-nodes.md)
- [Fresh seeds found sixteen stalls](r4-34-fresh-seeds.md)
- [A full table took a few writes when its holder changed](r4-34-full-table-took-writes.md)
- [Writes got 503 while their holder loaded a full tail](r4-34-full-tail-outlasted-its-writes-epoch.md)
- [Garbage stayed while no node lived for half an hour](r4-34-garbage-outlived-short-lives.md)
- [A holder that got only small packets from the store kept its turn for ever](r4-34-holder-with-small-packets.md)
- [The attack on the fixes from fresh seeds, and five more stalls](r4-34-joins-and-takeovers.md)
- [One member's fault kept a full catalog full](r4-34-one-member-kept-the-catalog-full.md)
- [A node on a crowded machine stayed on one core](r4-34-crowded-node-stayed-on-one-core.md)
- [A Kafka producer's backlog drained one write at a time](r4-34-kafka-backlog-drained-one-by-one.md)
- [Open: a paused node holds Kafka producers for their own timeouts](r4-34-kafka-paused-node.md)
- [Open: kafka-python sleeps on after an outage of all nodes](r4-34-kafka-python-sleeps-on.md)
- [A Kafka producer waited for the one node that it knew](r4-34-kafka-producer-knew-one-node.md)
- [A Kafka producer that reconnects after each error was stuck after a rename](r4-34-kafka-stuck-after-rename.md)
- [Under classic turns, small deletes starved a large one](r4-34-large-deletes.md)
- [A tail of few but large versions got healthy nodes evicted](r4-34-large-tail-got-its-holder-evicted.md)
- [librdkafka failed records while a table was rotated](r4-34-librdkafka-failed-during-rotation.md)
- [A long tail could never be read from a slow catalog](r4-34-long-tail-on-a-slow-catalog.md)
- [A healthy majority was locked out of the view without end](r4-34-majority-locked-out.md)
- [A classic node refused writes for 10 s after a read that failed late](r4-34-refusal-after-a-late-failure.md)
- [Retention stood still while the nodes kept restarting](r4-34-retention-waited-for-a-long-life.md)
- [A second attack on the fixes for stalls and for the Kafka door](r4-34-second-attack-on-stalls.md)
- [A node that was short of CPU stayed on probation](r4-34-starved-node-stayed-on-probation.md)
- [An owner without the store stopped a busy table for 50 s](r4-34-storeless-owner.md)
- [What a storm of PUTs reported ahead excused a later overspend](r4-34-storm-excused-a-later-overspend.md)
- [A storm of PUTs was reported too late](r4-34-storm-of-puts-was-underreported.md)
- [Tails filled the catalog for good](r4-34-tails-filled-the-catalog.md)
- [What the project admitted (commit 08d015a)](r4-35-admitted.md)
- [An attack on giving up losses, on upgrades, and on some late fixes](r4-35-attack-on-restores-and-upgrades.md)
- [The checks against the promises in round 4](r4-35-checks.md)
- [CI ran out of disk, and then out of time](r4-35-ci-filled-the-disk.md)
- [What the fixes cost](r4-35-costs.md)
- [The tests failed on a crowded host](r4-35-crowded-host.md)
- [An upgrade within format 3 left tables unreadable](r4-35-early-format-3-became-unreadable.md)
- [An erased update was blamed for rows that a delete had taken](r4-35-erased-update-got-the-blame.md)
- [The first cases, played again unchanged](r4-35-first-cases-replayed.md)
- [No test noticed a change to what is stored or sent](r4-35-formats-were-not-pinned.md)
- [A lost write that was given up hid an update from an engine's delete](r4-35-lost-write-hid-an-update.md)
- [CI accepted whatever the mixed histories found](r4-35-mixed-histories-could-not-fail.md)
- [Open: two statements that change one row conflict](r4-35-same-row-conflict.md)
- [A stuck table kept other tables' deleted values](r4-35-stuck-table-keeps-values.md)
- [Writes waited for a lost dedup index to be stored again](r4-30-writes-waited-for-a-lost-index.md)
- [Writes and deletes got 409 after a restore that lost nothing](r4-30-generations-across-a-restore.md)
- [A restore asks for `--accept-loss` without cause](r4-30-restore-asks-without-cause.md)
- [The audit condemned a sound catalog member](r4-30-audit-condemned-a-sound-catalog.md)
- [The systemd unit could not start the store](r4-35-systemd-store.md)
- [Spark overwrote a column called `__row_operation`](r4-31-spark-overwrote-a-column.md)
- [Spark took two columns for one](r4-31-spark-took-two-columns-for-one.md)
- [Deleted rows that came back hid lost ones from a restore](r4-30-deleted-rows-hid-lost-ones.md)
- [A restore brought erased rows back from garbage](r4-30-erased-rows-came-back.md)
- [`verify` stopped at a table that was renamed or dropped](r4-30-verify-stopped-at-a-renamed-table.md)
- [An old Sarama fails records that it should retry](r4-34-old-sarama-fails-records.md)
- [What became of each thing that was admitted](r4-35-verdicts.md)
- [A full catalog on a machine that is short of CPU](r4-35-full-catalog-on-a-starved-machine.md)

## Round 5

Each test that this round changed has its record in [changed-tests](changed-tests).

<!-- go generate ./test/docs writes the rest. -->
- [A catalog member gave up as it began to copy](r5-a-copying-member-gave-up.md)
- [A million tokens](r5-a-million-tokens.md)
- [Slack for a silent zone that has the catalog's leader](r5-a-silent-zone-with-the-leader.md)
- [A slow uploader was found late on a starved machine](r5-a-slow-uploader-was-found-late.md)
- [The fixes for wrong answers were tried as a user could break them](r5-attack-on-right-answers.md)
- [Committing etcd's backend more often gains nothing](r5-backend-commits.md)
- [Calls left the catalog's leader during a survey](r5-calls-strayed-during-surveys.md)
- [What the catalog pays for](r5-catalog-load.md)
- [Clients race questions, and not writes, to leave a silent zone](r5-clients-and-a-silent-zone.md)
- [Cloud keys, and Amazon's kinds of bucket](r5-cloud-keys-and-buckets.md)
- [Everything is killed at once](r5-cold-restart.md)
- [The CPU of a write, and the memory of a connection](r5-cpu-of-a-write.md)
- [Evictions that fed on themselves](r5-crowded-clusters.md)
- [A crowd of depots that time out](r5-crowds.md)
- [Cuts on a busy machine](r5-cuts-on-a-busy-machine.md)
- [One table's damage kept other tables' deleted values](r5-damage-kept-values.md)
- [Debezium's placeholder after an update of a primary key](r5-debezium-key-updates.md)
- [A dedup index that is larger than memory](r5-dedup-beyond-memory.md)
- [A lost manifest's deletes are taken from whatever else names them](r5-deletes-of-a-lost-manifest.md)
- [Every door is timed](r5-doors-timed.md)
- [The benchmarks of earlier builds](r5-earlier-benchmarks.md)
- [An earlier build against Iceberg, Delta Lake and DuckLake](r5-earlier-rivals.md)
- [Earlier builds on separate machines](r5-earlier-separate-machines.md)
- [An engine's statement is right or refused](r5-engines-right-or-refused.md)
- [An etcd user that is not root](r5-etcd-without-root.md)
- [The round's last checks](r5-final-checks.md)
- [The check of keyed tables, consumers and publishing](r5-fourth-check.md)
- [The graves' secret stays in the store](r5-graves-secret.md)
- [The queue goes by measured use, and the simulator costs less](r5-headroom-in-the-queue.md)
- [Hedging at a light load, at a high one, and on a quick store](r5-hedging.md)
- [Each history of the catalog has an id](r5-histories.md)
- [The serial cost of a hot table](r5-hot-table.md)
- [A crowd that gives up after a second](r5-impatient-crowds.md)
- [Kafka producers kept asking the node that refused them](r5-kafka-asks-a-refusing-node.md)
- [A balancer frees Kafka producers from a paused node](r5-kafka-balancer.md)
- [A framed row remembers which columns took its fields](r5-kafka-bindings.md)
- [A record's key, headers, timestamp and partition](r5-kafka-columns.md)
- [Serving Kafka consumers from the table](r5-kafka-fetch.md)
- [Consumer groups live in a table](r5-kafka-groups.md)
- [The offsets that consumers will get](r5-kafka-offsets.md)
- [A plain Kafka producer keeps its order at a join](r5-kafka-order-at-a-join.md)
- [Keyed tables without a change to the write path](r5-keyed-tables.md)
- [Lanes: a write waits for the store once](r5-lanes.md)
- [Leaving format 3](r5-leaving-format-3.md)
- [`load` finds a file's layout, and asks about its values](r5-load-asks.md)
- [One library reads foreign Parquet](r5-load-parquet-library.md)
- [Lookups, keyed tables and publishing, three runs each](r5-lookups-measured.md)
- [Many tables: listed, idle, quiet and cold](r5-many-tables.md)
- [Many writes in a request](r5-many-writes-in-a-request.md)
- [Marks while a follower catches up](r5-marks-while-catching-up.md)
- [More groups under load](r5-more-groups.md)
- [Nested types as vectors of entries](r5-nested-types.md)
- [Limits that follow a node's memory](r5-node-memory.md)
- [One wrong clock destroys no row](r5-one-clock.md)
- [One wait for the store, measured](r5-one-wait-measured.md)
- [Paced writes wait only with those of their size](r5-pacing-by-size.md)
- [Parquet's pages, straight from vectors](r5-pages-from-vectors.md)
- [The peak day beside faults](r5-peak-day-faults.md)
- [An hour of the peak day](r5-peak-day-hour.md)
- [The peak day as a load](r5-peak-day-load.md)
- [The peak day on separate machines](r5-peak-day-on-machines.md)
- [The catalog lists its nodes' addresses for the main store](r5-peers-addresses-for-the-main-store.md)
- [Beside Kafka and replicated Postgres](r5-peers.md)
- [A placeholder in the lane for each delete](r5-placeholders.md)
- [Planted bugs without patches](r5-planted-bugs.md)
- [Publishing: snapshots that outlast garbage collection and the nodes](r5-publishing.md)
- [A token's quota, and a nearly full store](r5-quotas.md)
- [Lookups and fresh reads from memory](r5-reads.md)
- [Can a write that got 503 land?](r5-refused-and-landed.md)
- [A new holder gets the last convoys again](r5-relaying-again.md)
- [What a replay does about damage, a full store and old keys](r5-replay-and-damage.md)
- [Requests that wait had no bound](r5-requests-under-way.md)
- [A request that could be for either of two tables is refused](r5-requests-without-a-generation.md)
- [A restore records from which version each table went on](r5-restore-ancestry.md)
- [A restore dates its evidence, and asks for the time that it can't know](r5-restore-dates-its-evidence.md)
- [A restore relies on the version log, and reads each pack once](r5-restore-relies-on-the-log.md)
- [A restore sets little aside, and nodes delete it in time](r5-restore-sets-little-aside.md)
- [Records from a schema registry's serializers](r5-schema-registry.md)
- [The check after the last fixes](r5-second-check.md)
- [Tokens, namespaces and settings outlive the catalog](r5-settings-log.md)
- [Objects without checksums are written again](r5-signing-old-objects.md)
- [Simulating what ships](r5-simulator-defaults.md)
- [Holder and replay skip the same repeats](r5-skipping-repeats.md)
- [A slow disk under the catalog](r5-slow-catalog.md)
- [Two tests that seemed to fail by chance](r5-slow-readers-and-the-spare-decoder.md)
- [A slow store is waited for](r5-slow-store.md)
- [Sorted files: a copy for engines, and the order of landing for us](r5-sorted-files.md)
- [Spark's streaming sink appends once](r5-spark-sink.md)
- [A holder that is short of CPU](r5-starved-holders.md)
- [Very starved nodes get back into the view](r5-starved-nodes-outside.md)
- [An engine's statement replaced a write to a keyed table](r5-statements-on-keyed-tables.md)
- [Ten times the load: where the wait went](r5-ten-times.md)
- [One queue for the tests](r5-test-queue.md)
- [Cutting the operator's half of the manual](r5-the-operators-manual.md)
- [The slowest writes](r5-the-slowest-writes.md)
- [Rewriting the user's half of the manual](r5-the-users-manual.md)
- [Quick paths for the usual write](r5-the-usual-write.md)
- [The check of damage, repeats in lanes and Kafka's columns](r5-third-check.md)
- [Topics, and how one moves without doubling a batch](r5-topics.md)
- [Two encodings of one record looked like a fork](r5-two-encodings.md)
- [Each token lists all its makers](r5-who-made-a-token.md)
- [An earlier version is whole or refused](r5-whole-versions.md)
- [Roles are spread over zones](r5-zones.md)
- [A drop landed after the undrop that was meant to settle it](r6-a-404-superseded-nothing.md)
- [After a restore, tables that were never renamed asked for a generation](r6-a-backup-lost-the-names-of-marks.md)
- [A blocking snapshot of a partitioned table skipped recent rows](r6-a-blocking-snapshot-skipped-recent-rows.md)
- [A bundle refused a producer's series](r6-a-bundle-refused-a-producers-series.md)
- [The changes of one key were held without a bound](r6-a-busy-key-had-no-bound.md)
- [A rule whose record a checkpoint had taken was not held](r6-a-checkpointed-rule-was-not-held.md)
- [A librdkafka consumer that closed made its group skip records](r6-a-closing-consumer-skipped-records.md)
- [The mixed history's consumer committed its old positions](r6-a-consumer-committed-its-old-positions.md)
- [A consumer missed a removal when another key's delete was erased](r6-a-consumer-missed-a-removal.md)
- [A creation beside a rename was told that there is no table](r6-a-creation-was-told-404.md)
- [A crowded catalog dropped an evolving topic's records](r6-a-crowded-catalog-dropped-an-evolving-topics-records.md)
- [A customer was skipped as a total, and the total landed](r6-a-customer-was-taken-for-a-total.md)
- [A damaged pack stopped tables that had nothing in it](r6-a-damaged-pack-stopped-other-tables.md)
- [A dead learner cost rebooted members their votes](r6-a-dead-learner-cost-rebooted-members-their-votes.md)
- [A deleted key came back with an older row after a restore](r6-a-deleted-key-came-back-older.md)
- [A drop put off the erasure of a deleted key](r6-a-drop-put-off-erasure.md)
- [A dropped keyed table doubled its keys in a restore](r6-a-dropped-keyed-table-doubled-its-keys.md)
- [A field with a dropped column's name was discarded without a word](r6-a-dropped-name-discarded-a-field.md)
- [A dropped table was erased before its time](r6-a-dropped-table-went-early.md)
- [A restore advised a dropped table's retention rule for its successor](r6-a-dropped-tables-retention-rule.md)
- [A failed replacement of a catalog member blocked the next](r6-a-failed-replacement-blocked-the-next.md)
- [A failed replacement kept the old machine out](r6-a-failed-replacement-kept-the-old-machine-out.md)
- [A batch from a fast clock landed again after an erasure](r6-a-fast-clock-doubled-a-batch.md)
- [A whole float gained zeros in a decimal](r6-a-float-gained-zeros-in-a-decimal.md)
- [A checkpoint that the catalog had forgotten went after its packs](r6-a-forgotten-checkpoint-was-collected.md)
- [A frame's strings were parsed for a nested `json` field](r6-a-frames-strings-were-parsed.md)
- [With pack stores, a full main store stopped a restore](r6-a-full-main-store-stopped-a-restore.md)
- [A full store kept the epochs long](r6-a-full-store-kept-epochs-long.md)
- [A full store never erased a keyed table's deleted rows](r6-a-full-store-never-erased-keyed-rows.md)
- [A full store refused a scattered delete](r6-a-full-store-refused-a-scattered-delete.md)
- [A full store refused the checkpoint after a delete](r6-a-full-store-refused-copies-of-removed-ids.md)
- [A generator's last mapping or buffer landed in every row](r6-a-generators-mapping-was-not-copied.md)
- [A run of the dedup index that a restore gave up stayed in its chain](r6-a-given-up-run-stayed-in-its-chain.md)
- [A bundle's rows landed in another table](r6-a-heading-was-taken-for-a-row.md)
- [The repeat of a landed delete was told `not_written`](r6-a-landed-delete-was-called-not-written.md)
- [A large delete made a keyed table's consumers crawl](r6-a-large-delete-slowed-consumers.md)
- [A producer's large frame was in another partition](r6-a-large-frame-left-its-partition.md)
- [A late copy of a drop got the next creation refused](r6-a-late-drop-overtook-the-next-creation.md)
- [A dead node's late marker stopped a restore](r6-a-late-marker-stopped-a-restore.md)
- [A number out of order was refused after an erasure](r6-a-late-number-was-refused.md)
- [A parent's twin undid the first changes after a snapshot](r6-a-late-twin-undid-changes.md)
- [A late copy of an undrop gets the next creation refused](r6-a-late-undrop-overtakes-the-next-creation.md)
- [One load with `--as` hid that a file had changed](r6-a-load-with-as-hid-a-changed-file.md)
- [A lookup gave null for a value in an added column](r6-a-lookup-blanked-an-added-column.md)
- [A restore revived revoked tokens if the settings log had lost its end](r6-a-lost-end-of-the-settings-log.md)
- [A lost hint led readers to older snapshots](r6-a-lost-hint-led-to-older-snapshots.md)
- [A lost live copy stopped a keyed table](r6-a-lost-live-copy-stopped-a-keyed-table.md)
- [A lost manifest undid small deletes](r6-a-lost-manifest-undid-deletes.md)
- [A lost version record kept every pack for ever](r6-a-lost-record-kept-every-pack.md)
- [A restore forgot writes that the history still had](r6-a-lost-run-forgot-later-writes.md)
- [The values under a NumPy mask landed](r6-a-masks-values-landed.md)
- [A catalog member that cannot shrink keeps the catalog full](r6-a-member-that-cannot-shrink.md)
- [A migration that was cut short could revive a token](r6-a-migration-cut-short-revived-a-token.md)
- [A missed deadline of erasure was silent](r6-a-missed-deadline-was-silent.md)
- [A restore just after a move of the packs saw a loss](r6-a-move-of-packs-left-no-trace.md)
- [A move without its delete took the value of its new key's former row](r6-a-move-without-its-delete-took-a-former-value.md)
- [A numbered write landed again in a table that had got its name back](r6-a-name-came-back-and-a-repeat-landed.md)
- [Longer epochs kept deleted values in a published table](r6-a-new-epoch-length-kept-published-values.md)
- [A new secret failed every idempotent Kafka producer](r6-a-new-secret-failed-kafka-producers.md)
- [A new write was taken for a repeat](r6-a-new-write-was-taken-for-a-repeat.md)
- [One node asked for the right catalog while another went on](r6-a-node-asked-for-a-catalog-that-others-had-left.md)
- [A node rejoined slowly on a slow catalog](r6-a-node-rejoined-slowly-on-a-slow-catalog.md)
- [A paced bundle is refused in part](r6-a-paced-bundle-is-refused-in-part.md)
- [A partition's start fell back at the next expiry](r6-a-partitions-start-fell-back.md)
- [A published table kept a full store full](r6-a-published-table-kept-a-store-full.md)
- [A group that had read everything showed a large lag](r6-a-quiet-partition-seemed-to-lag.md)
- [A write that the store had turned down was called unknown](r6-a-refused-upload-was-called-unknown.md)
- [A rehearsal on the real store looks like a move (open)](r6-a-rehearsal-looks-like-a-move.md)
- [A rejected insert's large value is not found (open)](r6-a-rejected-inserts-large-value.md)
- [The command printed a removal as a row](r6-a-removal-printed-as-a-row.md)
- [Renaming a column made rejects of updated primary keys](r6-a-renamed-column-broke-moves.md)
- [After many moves, a repeat was told a wrong offset](r6-a-repeat-got-a-later-shift.md)
- [A replaced catalog member put its successor out](r6-a-replaced-member-evicted-its-successor.md)
- [A replacement that died while it copied cost rebooted members their votes](r6-a-replacement-that-died-while-it-copied.md)
- [A restart forgot to end a revoked token's store keys](r6-a-restart-forgot-a-revocation.md)
- [A member's restart keeps a dead replacement from being removed](r6-a-restart-hides-a-dead-replacement.md)
- [A restore that was cut short dropped the retention rules](r6-a-restore-cut-short-dropped-rules.md)
- [A restore dropped the tokens of a shrunk array](r6-a-restore-dropped-a-shrunk-array.md)
- [A restore followed an interrupted one on another copy of the store](r6-a-restore-follows-an-interrupted-one-on-another-copy.md)
- [A restore forgot removed keys, and verify missed their loss](r6-a-restore-forgot-removed-keys.md)
- [A restore forgot where an erased table ended](r6-a-restore-forgot-where-an-erased-table-ended.md)
- [A restore finished an upgrade unasked](r6-a-restore-guessed-the-format.md)
- [A restore gave up rows that a sorted copy had](r6-a-restore-ignored-sorted-copies.md)
- [A restore left a local cluster one catalog member](r6-a-restore-left-one-catalog-member.md)
- [A restore left old names in an outside catalog](r6-a-restore-left-outside-entries.md)
- [A restore lost a namespace whose last table had gone](r6-a-restore-lost-an-empty-namespace.md)
- [A restore named a rule that was long off](r6-a-restore-named-a-rule-that-was-long-off.md)
- [A restore put off a dropped table's erasure](r6-a-restore-put-off-a-drops-erasure.md)
- [A restore that lost nothing made offsets jump](r6-a-restore-without-loss-made-offsets-jump.md)
- [After a restore that lost nothing, an undrop renumbered every offset](r6-a-restore-without-loss-renumbered-offsets.md)
- [A rolling restart kept the gate shut](r6-a-rolling-restart-kept-the-gate-shut.md)
- [The last copy of a rotten pack was empty](r6-a-rotten-packs-last-copy-was-empty.md)
- [A stuck partition's lag could be 0](r6-a-sampled-lag-was-zero.md)
- [A second copy of the history (tried, and taken out)](r6-a-second-copy-of-the-history.md)
- [After two restores, every table refused new producers](r6-a-second-restore-marked-all-names.md)
- [An added column landed after a later request had settled it](r6-a-settled-change-landed.md)
- [A short cut from the catalog passed for hung commits](r6-a-short-cut-passed-for-hung-commits.md)
- [Nodes needed minutes to start on a slow store](r6-a-slow-store-kept-nodes-from-starting.md)
- [A restore took a slow store for a copy](r6-a-slow-store-passed-for-a-copy.md)
- [A slow verify called a sound table damaged](r6-a-slow-verify-saw-damage.md)
- [A partitioned table's snapshot stalled on a slow store](r6-a-snapshot-stalled-on-a-slow-store.md)
- [A first try of this release left a stale key for Kafka's producers](r6-a-stale-producers-key.md)
- [A store that the cluster has just left still vouches for itself](r6-a-store-that-was-left-vouches-for-itself.md)
- [Nodes seemed ready on a store that writes had filled](r6-a-store-that-writes-had-filled-seemed-ready.md)
- [A keyed table's changes got 410 for rows that came after them](r6-a-stretch-of-changes-got-410.md)
- [A string came back as a number](r6-a-string-came-back-as-a-number.md)
- [A bucket that was copied object by object passed for the latest](r6-a-synced-copy-passed-for-the-latest-store.md)
- [A table that was made during a backup lost its names](r6-a-table-made-during-a-backup-lost-its-names.md)
- [Later restores name a table again that was left out before](r6-a-table-that-was-left-out-is-lost-again.md)
- [A consumer lost the fraction of a time](r6-a-times-fraction-was-not-consumed.md)
- [A second trace beside the pack (tried, and taken out)](r6-a-trace-beside-the-pack.md)
- [A producer was refused once its last batch was trimmed](r6-a-trimmed-end-refused-a-producer.md)
- [A repeat landed in a second table once history was trimmed](r6-a-trimmed-history-doubled-a-repeat.md)
- [After a restore, every table refused new producers](r6-a-trimmed-history-hid-former-names.md)
- [A truncate is misjudged if it overtakes another server's events](r6-a-truncate-across-two-servers.md)
- [A truncate leaves a later snapshot of a partitioned table](r6-a-truncate-leaves-a-parents-later-snapshot.md)
- [A truncate left the rows of a partitioned table's snapshot](r6-a-truncate-left-the-parents-snapshot.md)
- [A truncate went by the source's clock](r6-a-truncate-went-by-the-clock.md)
- [A very late repeat can be called a duplicate, and still land](r6-a-very-late-duplicate.md)
- [A delivery window in JSON became a time with a zone](r6-a-window-in-json-became-a-time.md)
- [Nodes deleted the packs that a withheld table needed](r6-a-withheld-tables-packs-were-deleted.md)
- [A young cluster never trusted its catalog again](r6-a-young-cluster-never-trusted-its-catalog-again.md)
- [Abandoned reads of a keyed table took a node over its memory](r6-abandoned-contests-piled-up.md)
- [An abandoned restore made the next see a lost log](r6-an-abandoned-restore-looked-like-a-lost-log.md)
- [An abandoned restore outranked later writes](r6-an-abandoned-restore-outranked-later-writes.md)
- [A group skipped a table that had taken its name](r6-an-arrival-left-no-mark.md)
- [An attempt could get its own retry refused](r6-an-attempt-refused-its-own-retry.md)
- [An earlier format's note passed for a lost one](r6-an-earlier-formats-note-passed-for-a-lost-one.md)
- [An empty catalog member started as its removed self](r6-an-empty-member-took-its-old-id.md)
- [An empty table's consumer skipped the table that took its name](r6-an-empty-tables-consumer-skipped-its-successor.md)
- [An equal write passed for a hedged copy](r6-an-equal-write-passed-for-a-copy.md)
- [An erased table forgot its names](r6-an-erased-table-forgot-its-names.md)
- [An erased table's name made offsets jump by billions](r6-an-erased-tables-name-jumped-by-billions.md)
- [An erased row brought back the row that it had beaten](r6-an-erased-winner-brought-its-loser-back.md)
- [A node was evicted a second after the store came back](r6-an-eviction-after-the-store-came-back.md)
- [An idle table stayed unsorted](r6-an-idle-table-stayed-unsorted.md)
- [An interrupted restore made an old store look new](r6-an-interrupted-restore-makes-an-old-store-look-new.md)
- [An offset by time lay before a keyed partition's start](r6-an-offset-by-time-lay-before-the-start.md)
- [An old empty note of an erasure makes all tables refuse new producers](r6-an-old-empty-note-spoils-a-restore.md)
- [A batch landed again in a table that had got its name or topic back](r6-an-old-end-passed-for-going-on.md)
- [The last release's full store refused checkpoints after a delete](r6-an-old-full-store-refused-checkpoints.md)
- [An older backup brought marks without their names](r6-an-older-backup-brought-bare-marks.md)
- [A short outage ended kafka-go's consumers](r6-an-outage-ended-kafka-go.md)
- [A short outage ended kafka-python's consumers](r6-an-outage-ended-kafka-python.md)
- [An outage made rejects of updates of primary keys](r6-an-outage-makes-rejects-of-moves.md)
- [A copied bucket passed for the latest if its markers held no time](r6-an-undated-copy-passed-for-the-latest-store.md)
- [An upgrade from format 3 held every retention rule](r6-an-upgrade-from-format-3-held-retention.md)
- [A secret that changed during an upgrade let a restore forget removed keys](r6-an-upgrade-lost-the-graves-key.md)
- [An upgrade changed the keys of Debezium's rows](r6-an-upgrade-respelt-keys-of-bytes.md)
- [An upgraded table never got its note of names](r6-an-upgraded-table-got-no-note-of-names.md)
- [Another cluster's packs stopped writes to an empty store](r6-another-clusters-packs.md)
- [Six answers that stay as they are](r6-answers-that-stay-as-they-are.md)
- [Some orders of moves and renames still made a group skip its rows](r6-arrivals-in-every-order.md)
- [An upgrade turned Avro's bytes into decimals](r6-avro-bytes-became-a-decimal.md)
- [Bytes whose base64 looked like hex were rejects](r6-base64-that-looked-like-hex.md)
- [Batches without records broke real consumers](r6-batches-without-records.md)
- [Bundles were charged wrongly, both ways](r6-bundles-and-quotas.md)
- [A changelog by timestamps had other rows](r6-changelog-by-time.md)
- [A changelog between two loads was empty](r6-changelog-within-a-gap.md)
- [A read with `after` showed a late row of a deleted key](r6-changes-kept-a-deleted-keys-late-row.md)
- [A keyed table's changes kept a key that a statement had deleted](r6-changes-kept-an-updated-away-key.md)
- [Changes showed a deleted key's late event](r6-changes-showed-a-deleted-keys-late-event.md)
- [ClickHouse could not read through `/iceberg/rw`](r6-clickhouse-through-rw.md)
- [A commit was refused because its table had been renamed](r6-commit-after-a-rename.md)
- [Confirmed commits of offsets were undone](r6-commits-in-order.md)
- [A read token filled the store with commits](r6-commits-pass-the-quota.md)
- [Consumers got other branches, units, names and headers than were sent](r6-consumers-got-other-values.md)
- [A restore did not say that consumers lose the rows without history](r6-consumers-skip-rows-without-history.md)
- [What the first fixes left open for Kafka's consumers](r6-consumers-still-open.md)
- [A corrected frame could not be finished](r6-corrected-frame.md)
- [A CSV header that named no column gave rows of nulls](r6-csv-header-without-a-column.md)
- [CSV stored `25.000` as 25](r6-csv-thousands-in-whole-numbers.md)
- [Python took cut-off headers for an empty answer](r6-cut-off-headers.md)
- [Beside a damaged file, changes brought a deleted key back](r6-damage-hid-a-deleted-winner.md)
- [A flipped bit in Iceberg metadata was served](r6-damaged-iceberg-metadata-was-served.md)
- [Without a schema, 12.50 became 0.1250 and the year 9999 became 1978](r6-debezium-without-a-schema-was-guessed.md)
- [Debezium's events lost their types](r6-debeziums-types-were-forgotten.md)
- [PyIceberg's delete conflicted on an emptied keyed table](r6-delete-of-an-emptied-keyed-table.md)
- [Deleting a reject brought an old large value back](r6-deleted-reject-brought-an-old-value.md)
- [A deleted topic's groups belonged to every token](r6-deleted-topics-groups.md)
- [Two small finds that stay open](r6-ditto-marks-and-a-second-upsert.md)
- [`load` joined rows at ditto marks if lines ended with CR CR LF](r6-ditto-marks-before-doubled-carriage-returns.md)
- [`load` joined rows at ditto marks in two more kinds of file](r6-ditto-marks-between-carriage-returns.md)
- [Each kind of object is lost, damaged and withheld in turn](r6-each-kind-of-object.md)
- [Lists of empty structs were all parsed at once](r6-empty-structs-took-no-turn.md)
- [One lasting token held its whole array's room](r6-ended-tokens-kept-their-room.md)
- [An evolving topic's ends fell when its table came back](r6-ends-fell-when-a-table-came-back.md)
- [An engine's keys took a full store's reserve](r6-engines-keys-took-the-reserve.md)
- [Engines added keys beyond `--max-keys`](r6-engines-passed-max-keys.md)
- [Engines' faults that no request shows](r6-engines-still-open.md)
- [Every node planned the same replay](r6-every-node-planned-the-same-replay.md)
- [After a restore with a loss, every rename renumbered its table](r6-every-rename-renumbered-after-a-restore.md)
- [An expired token of an array kept its store keys](r6-expired-token-of-an-array.md)
- [Publishing that kept failing put off erasure without end](r6-failing-publishing-kept-values.md)
- [A consumer of 400 tables got almost nothing](r6-fetch-of-many-tables.md)
- [A filter matched rows that it did not mean](r6-filters-meant-something-else.md)
- [The simulator's open stalls](r6-flapping-links-and-starved-nodes.md)
- [A long number stopped Python's followers](r6-follower-and-long-numbers.md)
- [A follower from version 0 skipped changes](r6-follower-from-version-0.md)
- [A follower gained columns when it asked again](r6-follower-gains-columns.md)
- [Four more wrong answers to clients](r6-four-more-wrong-answers-to-clients.md)
- [A frame doubled when an older client sent it again](r6-frame-between-two-releases.md)
- [A frame landed twice under another token](r6-frame-under-another-token.md)
- [A frame landed twice after its name was refused](r6-frame-with-a-refused-name.md)
- [The repeat of a frame with dicts had other bytes](r6-frame-with-dicts-had-other-bytes.md)
- [A frame's NaN within a document got it refused](r6-frames-nan-within-json.md)
- [A struct that gained fields took every node over its memory](r6-gained-fields-took-real-memory.md)
- [The bounds of rows that a restore gave up stayed in a manifest](r6-given-up-rows-kept-their-bounds.md)
- [Go's Append changed values that it did not look at](r6-go-wrapped-values.md)
- [Settling many removals took the owner over its memory](r6-graves-were-all-held-at-once.md)
- [An upgrade shut a token out of its own group](r6-group-with-a-forgotten-topic.md)
- [Consumer groups were stuck after a loss in their table](r6-groups-stuck-after-a-loss.md)
- [An append failed while pandas was being imported](r6-half-imported-pandas.md)
- [An upgraded cluster had no histories until finish-upgrade](r6-histories-before-finish-upgrade.md)
- [Holding a Kafka producer to its quota (tried, and taken out)](r6-holding-a-producer-to-its-quota.md)
- [An incremental read doubled the oldest rows](r6-incremental-read-doubled-the-oldest-rows.md)
- [An incremental read lacked the oldest rows](r6-incremental-read-lacked-the-oldest-rows.md)
- [A whole number in a JSON record was rounded](r6-json-record-was-rounded.md)
- [kafka-go stayed with a cut-off node](r6-kafka-go-stayed-with-a-cut-off-node.md)
- [kafka-python was stranded when the three nodes that it knew died](r6-kafka-python-knew-three-nodes.md)
- [The listed limits of Kafka's clients](r6-kafkas-listed-limits.md)
- [A keyed table's consumers get expired rows (open)](r6-keyed-consumers-get-expired-rows.md)
- [A keyed table's consumers got deleted rows](r6-keyed-consumers-got-deleted-rows.md)
- [A keyed table's consumers skipped superseded rows and removals](r6-keyed-consumers-read-live-copies.md)
- [Digests of writes under the cluster's key (tried, and taken out)](r6-keyed-digests.md)
- [An INSERT into a keyed table can get a conflict](r6-keyed-inserts-conflict.md)
- [A landed write was called not made behind a proxy without OPTIONS](r6-landed-write-called-not-made.md)
- [The ids of very large deletes took nodes over their memory](r6-large-deletes-and-memory.md)
- [A late alteration landed after a later request had been answered](r6-late-alterations.md)
- [A late commit landed after its statement had been run again](r6-late-commit-after-its-rerun.md)
- [Debezium's late events undid later ones](r6-late-events-undid-later-ones.md)
- [A paused node put the published hint back](r6-late-hint.md)
- [Slow nodes undid changes in an outside catalog](r6-late-outside-entries.md)
- [Unfinished uploads and the bundled store's own files outlived erasure](r6-leftovers-outlived-erasure.md)
- [librdkafka read nothing more after an outage](r6-librdkafka-idled-after-an-outage.md)
- [librdkafka repeated the records of an assignment that it had lost](r6-librdkafka-repeated-records-of-a-lost-assignment.md)
- [librdkafka took a partition's end for its start](r6-librdkafka-took-an-end-for-a-start.md)
- [A token for one table could not read its changelog](r6-limited-tokens-read-no-changelog.md)
- [A delete's live copies filled the store for good](r6-live-copies-filled-the-store.md)
- [A stopped load could not be finished after a widening or an upgrade](r6-load-could-not-be-finished.md)
- [A corrected file landed again once it was moved](r6-load-doubled-a-moved-file.md)
- [`load` guessed at totals that it could not judge](r6-load-guessed-at-totals.md)
- [`load` made up the digits that Excel had cut off](r6-load-invented-digits.md)
- [`load` joined rows at ditto marks, and made strings of a column with `inf`](r6-load-joined-rows-at-ditto-marks.md)
- [`load` made strings of times, and of columns with one marker](r6-load-made-strings.md)
- [`--same-file` miscounted the rows of the last release](r6-load-miscounted-older-notes.md)
- [Load took named totals for rows, and a row for a total](r6-load-misjudged-named-totals.md)
- [Files of one column gained rows or a column](r6-load-misread-one-column.md)
- [`--new` doubled a stopped file that was saved again](r6-load-new-doubled-a-stopped-file.md)
- [Parquet's older lists of lists became lists of structs](r6-load-old-parquet-lists.md)
- [A pipe whose writer died at a line end could not be finished](r6-load-pipe-ended-at-a-line-end.md)
- [`load` takes a first row of words for the header, and `1.200` for a fraction (open)](r6-load-reads-plain-csv-plainly.md)
- [`--same-file` refused a gzipped file that had only grown](r6-load-refused-a-grown-gzip.md)
- [`load` refused sound Parquet with small pages of lists](r6-load-refused-small-pages-of-lists.md)
- [A late infinity left a new table half loaded](r6-load-rehearsed-one-batch.md)
- [`load` replaced bytes that it could not decode](r6-load-replaced-bytes.md)
- [Resending rejects made up digits](r6-load-resend-invented-digits.md)
- [A load of times without seconds could not be finished after an upgrade](r6-load-respelt-times-after-an-upgrade.md)
- [`--same-file` passed over rows by their count alone](r6-load-same-file-skipped-by-count.md)
- [`--same-file` was ignored if no earlier load was found](r6-load-same-file-without-an-earlier-load.md)
- [Load shifted a partitioned file's fields](r6-load-shifted-partitioned-fields.md)
- [Load took the end of a span for a zone](r6-load-took-a-span-for-a-zone.md)
- [Totals, footers, titles and repeated headers were misread](r6-load-took-other-lines-for-rows.md)
- [A load under a quota never succeeded](r6-load-under-a-quota.md)
- [`load` took minutes for a field of carriage returns](r6-load-was-slow-on-carriage-returns.md)
- [A file without a header filled its partition's column](r6-load-without-a-header-and-partitions.md)
- [A stolen token dropped out of its descendants' lists](r6-long-successions-of-tokens.md)
- [A write that had lost by `newest_by` refused a statement](r6-lost-writes-refused-statements.md)
- [Catalog members dialled their former addresses](r6-members-dialled-former-addresses.md)
- [A repeated micro-batch landed in two tables](r6-micro-batch-in-two-tables.md)
- [A micro-batch with other rows was acknowledged and dropped](r6-micro-batch-with-other-rows.md)
- [Updated primary keys became rejects although their deletes came](r6-moves-were-given-up-too-soon.md)
- [A nested Protobuf message after a map was read as another](r6-nested-protobuf-message-mistaken.md)
- [A new follower was taken for one that resumes](r6-new-follower-was-resumed.md)
- [Nodes accepted the catalog of an unfinished restore](r6-nodes-accepted-an-unfinished-restore.md)
- [The nodes' own dialling kept a slow listener's queue full](r6-nodes-keep-a-slow-listeners-queue-full.md)
- [Nodes on a full store said that they take writes](r6-nodes-on-a-full-store-seemed-ready.md)
- [Load notes passed the quota](r6-notes-pass-the-quota.md)
- [PyIceberg took a null struct's required field for a value](r6-null-structs.md)
- [Offsets changed, or were used again, around renames and moves](r6-offsets-across-renames.md)
- [Old ends of a stream: what is still open](r6-old-ends-still-open.md)
- [A restarted store drowned in the nodes' checks](r6-one-check-for-each-restart.md)
- [PyIceberg is told that a required field became optional](r6-optional-field-stays-required.md)
- [Outages got healthy nodes evicted on a crowded machine](r6-outages-got-nodes-evicted.md)
- [Alterations of different columns conflicted](r6-overtaken-alterations.md)
- [An alteration was overtaken by its own attempt](r6-overtaken-by-itself.md)
- [An overwrite of a part removed a depot's row that it had not read](r6-overwrite-of-a-part.md)
- [Overwrites passed for upserts, and an upsert for an overwrite](r6-overwrites-passed-for-upserts.md)
- [A pack store's leftovers outlived erasure](r6-pack-stores-kept-their-leftovers.md)
- [With pack stores, writes overran a full main store](r6-pack-stores-overran-a-full-main-store.md)
- [A store at its quota kept all its old packs](r6-packs-on-a-store-at-its-quota.md)
- [A padded producer's last number was 0](r6-padded-producer.md)
- [A partition's start was wrong in six ways](r6-partition-starts.md)
- [A new column made a rescued large value null](r6-placeholder-became-null.md)
- [A rolling restart gave a placeholder an old value](r6-placeholder-filled-too-early.md)
- [Debezium's placeholder was stored as 28 days of 1970](r6-placeholder-stored-as-dates.md)
- [A restore kept a table published after --off](r6-published-after-off.md)
- [A published table's copies took the room that erasure needs](r6-published-copies-took-the-reserve.md)
- [A published table stayed broken after a lost file or a move of the store](r6-published-tables-were-not-mended.md)
- [Publishing just after an erasure kept the erased value](r6-publishing-kept-an-erased-value.md)
- [The last release refused the repeat of a micro-batch](r6-put-back-refused-a-micro-batch.md)
- [PyIceberg could not list a table's entries](r6-pyicebergs-table-of-entries.md)
- [Python changed nested values on the way](r6-python-nested-values.md)
- [A quota on writes held up a client's reads](r6-quota-holds-up-reads.md)
- [Reads by time got older rows, or none](r6-reads-from-before-a-snapshot.md)
- [Reads kept a backlog from draining](r6-reads-kept-a-backlog-from-draining.md)
- [Ordinary schemas made only rejects](r6-registries-schemas-were-refused.md)
- [Deleting a reject ended the published snapshots](r6-rejects-ended-published-snapshots.md)
- [Deleting one CSV reject gave the rest another write's header](r6-rejects-got-another-header.md)
- [A batch's rejects hid a lag](r6-rejects-hid-a-lag.md)
- [Numbers in rejects were read with the other decimal mark](r6-rejects-lost-their-decimal-mark.md)
- [Good records became rejects on stale word](r6-rejects-on-stale-word.md)
- [Removed keys could be listed from the bucket](r6-removed-keys-could-be-guessed.md)
- [A key counted once more for each time that it was removed](r6-removed-keys-counted-again.md)
- [A rename to a used name ended the kept snapshots](r6-rename-ended-kept-snapshots.md)
- [The repeat of a landed CREATE TABLE AS SELECT got 400](r6-repeated-create-after-a-rename.md)
- [A repeat landed again if its table could not be asked](r6-repeats-in-tables-that-cannot-be-asked.md)
- [A replayed update of a key took another row's large value](r6-replayed-move-took-another-rows-value.md)
- [A replayed stream lost its rows to a dropped table](r6-replayed-stream-lost-its-rows.md)
- [`rejects --resend` brought an old large value back](r6-resend-lost-an-events-key.md)
- [`rejects --resend` rounded whole numbers](r6-resend-rounded-whole-numbers.md)
- [A restore renews a table with a retention rule, though nothing was lost (stays)](r6-retention-needs-a-new-generation.md)
- [A retried revocation ended a namesake's tokens](r6-retried-revocation.md)
- [A revoked admin's keys chose what another's DELETE removed](r6-revoked-keys-replaced-deletes.md)
- [Packs took the room that their own checkpoints needed](r6-room-for-checkpoints.md)
- [Two tokens took all room for consumer groups](r6-room-for-groups.md)
- [Rot in an etcd of one's own was served](r6-rot-in-your-own-etcd-was-served.md)
- [A rotated name shielded a stolen token's descendants](r6-rotated-name-shields-a-thief.md)
- [Rows above an empty one were taken for titles](r6-rows-were-taken-for-titles.md)
- [Reports of scans passed the quota](r6-scan-reports-passed-the-quota.md)
- [A transaction's second delete removed rows with nulls](r6-second-delete-took-nulls.md)
- [Two statements at `serializable` both landed](r6-serializable.md)
- [A shared writer's flush hid failed writes](r6-shared-flush.md)
- [A shift of deferrable keys loses rows (open)](r6-shift-of-deferrable-keys-lost-rows.md)
- [Single tokens starved an array](r6-single-tokens-starved-an-array.md)
- [Five smaller wrong answers to Kafka's clients](r6-small-answers-to-consumers.md)
- [Some jumps of the clocks did not hold a retention rule](r6-small-jumps-expired-rows-early.md)
- [Debezium's snapshots mislead truncates and moves](r6-snapshots-mislead-truncates-and-moves.md)
- [Spark's table of manifests failed](r6-sparks-table-of-manifests.md)
- [Staged files went before their 42 epochs had passed](r6-staged-files-went-before-their-epochs.md)
- [A partition's end lacked an acknowledged record](r6-stale-partition-ends.md)
- [A lag or an end went by a topic's former table](r6-stale-topics-in-lags-and-ends.md)
- [Requests that changed nothing kept an alteration out](r6-starved-alterations.md)
- [Statements replaced writes to their keys that they had not read](r6-statements-replaced-unread-writes.md)
- [Store keys followed a published table beyond their token's right](r6-store-keys-followed-a-published-table.md)
- [A stream from the bucket got rows from before its time](r6-stream-from-the-bucket.md)
- [Spark's asynchronous planner delivered old rows](r6-streams-that-plan-ahead.md)
- [Steady writes kept new tables and tokens out](r6-tails-take-the-room-for-definitions.md)
- [The history has other offsets than a topic that has moved](r6-the-history-lacks-a-topics-shift.md)
- [What was tried for the last listed stalls](r6-the-last-listed-stalls.md)
- [The snapshot with the latest time was a guard](r6-the-newest-snapshot-was-a-guard.md)
- [Our own commands destroyed the only sound copy of a pack](r6-the-only-sound-copy-of-a-pack.md)
- [The simulator ended CI alone](r6-the-simulator-ended-ci-alone.md)
- [The test of slow nodes lacked cores](r6-the-slow-node-test-lacked-cores.md)
- [The bundled store cut off its last batch for one flipped bit](r6-the-store-cut-off-a-damaged-batch.md)
- [A disk from a member's last moment passed for current](r6-the-witness-trailed-the-log.md)
- [Backdated batches, other databases' events and overtaking placeholders (open)](r6-three-faults-that-an-event-cannot-show.md)
- [An alteration outlived its token, and a list lacked tables](r6-tokens-that-were-checked-too-early.md)
- [A transaction's appends landed in reverse](r6-transactions-landed-in-reverse.md)
- [A transaction rewrote the rows that its delete spared](r6-transactions-rewrote-survivors.md)
- [A transaction on a keyed table lost its INSERT](r6-transactions-saw-a-key-twice.md)
- [PyIceberg filtered an earlier snapshot by another column](r6-travel-by-another-column.md)
- [Spark travelled to a listed snapshot and found no row](r6-travel-to-a-bracket.md)
- [A truncate of one partition emptied the whole table](r6-truncate-of-a-partition-emptied-the-table.md)
- [A truncate of many partitions left rows](r6-truncate-of-many-partitions-left-rows.md)
- [Twice the load for a minute](r6-twice-the-load.md)
- [A truncate left a row whose twins had come in one request](r6-twins-in-one-topic.md)
- [Two deletes of one keyed row conflicted](r6-two-deletes-of-a-keyed-row.md)
- [After two erasures, a numbered write got 503 for good](r6-two-erasures-gave-503-for-good.md)
- [Tests could take each other's ports](r6-two-folders-of-port-locks.md)
- [Two moves behind a blocking snapshot take a later row's value (open)](r6-two-moves-behind-a-snapshot.md)
- [A column went null once its Avro union gained a record](r6-union-column-went-null.md)
- [Writes get 504 at the start of an outage of the store](r6-unknown-answers-without-the-store.md)
- [Clients waited for an unreachable zone](r6-unreachable-zone.md)
- [One unreadable object of a keyed table ended every node](r6-unreadable-graves-ended-every-owner.md)
- [up went back to the former secret](r6-up-went-back-to-the-former-secret.md)
- [An UPDATE of a keyed row deleted it](r6-update-lost-to-a-removal.md)
- [Values outlive erasure in rejects and rescued fields](r6-values-in-rejects-and-rescued-fields.md)
- [Verdicts on leads that could be a loss or a wrong answer](r6-verdicts-on-leads.md)
- [Voters waited for ever for a learner that was ahead](r6-voters-waited-for-a-learner.md)
- [What harm the defaults of tokens and store keys can do](r6-what-a-token-can-do-by-default.md)
- [What erasure still can't reach](r6-what-erasure-cannot-reach.md)
- [What the first fixes of this round cost](r6-what-the-first-fixes-cost.md)
- [What this round's fixes cost under faults](r6-what-the-fixes-cost-under-faults.md)
- [What the later fixes cost](r6-what-the-later-fixes-cost.md)
- [A frame whose columns were all to be rescued was refused](r6-wholly-rescued-frame.md)
- [A 404 settles a change that waits in a node](r7-a-404-settles-a-waiting-change.md)
- [A Kafka batch that landed twice](r7-a-batch-that-landed-twice.md)
- [A catch-up reads only what has changed](r7-a-catch-up-reads-what-has-changed.md)
- [A frame's pieces have one series](r7-a-frame-has-one-series.md)
- [A holder that is behind](r7-a-holder-that-is-behind.md)
- [A key for each swap](r7-a-key-for-each-swap.md)
- [A lost record kept other tables' deleted values](r7-a-lost-record-kept-other-tables-values.md)
- [A noisy tenant](r7-a-noisy-tenant.md)
- [A pack store's first note raced the first writes](r7-a-pack-stores-first-note.md)
- [A release that can be deployed, and an outbox](r7-a-release-and-an-outbox.md)
- [A restore forgets the names of the writes that it gives up](r7-a-restore-forgets-what-it-gives-up.md)
- [A rig for separate machines](r7-a-rig-for-separate-machines.md)
- [A room for recovery](r7-a-room-for-recovery.md)
- [A second region](r7-a-second-region.md)
- [A shorter manual](r7-a-shorter-manual.md)
- [A slow machine should cost only its share](r7-a-slow-machine-costs-its-share.md)
- [A stall of the store, and the slow node](r7-a-stall-of-the-store-and-the-slow-node.md)
- [A store that flatters less](r7-a-store-that-flatters-less.md)
- [One hung gateway stopped all writes](r7-a-stores-gateways.md)
- [A wave of quiet tables' checkpoints](r7-a-wave-of-quiet-checkpoints.md)
- [A write's garbage and packets](r7-a-writes-garbage-and-packets.md)
- [An hour of age in minutes](r7-ageing.md)
- [An hour of quiet tables](r7-an-hour-of-quiet-tables.md)
- [An index in memory, from a value to its rows](r7-an-index-in-memory.md)
- [An owner that keeps up with the hot table](r7-an-owner-that-keeps-up.md)
- [Ballast for a store at its quota](r7-ballast.md)
- [Batches behind a missing one were refused](r7-batches-behind-a-missing-one.md)
- [Caches that the collector need not walk](r7-caches-without-pointers.md)
- [Letting users prove their own bucket](r7-checking-a-bucket.md)
- [Checking a foreign store without doubling the wait](r7-checking-a-foreign-store.md)
- [A copy of a keyed table went stale, with no error](r7-copies-of-keyed-tables.md)
- [A Debezium table is one ordered stream](r7-debezium-is-one-ordered-stream.md)
- [Debezium must send whole rows, or its batch is refused](r7-debezium-sends-whole-rows.md)
- [Debezium's refusals stopped healthy Connects, and missed two breaches](r7-debezium-stops-only-for-a-breach.md)
- [New names that need no lookup, after an hour too](r7-dedup-without-lookups.md)
- [Which of engines' wrong answers are theirs, and which can't be fixed](r7-engines-limits.md)
- [An engine's request is provably right, or is refused](r7-engines-right-or-refused.md)
- [An erased table keeps its streams' ends](r7-erased-streams-ends.md)
- [Erasure asks before it leaves copies behind](r7-erasure-asks-about-copies.md)
- [Everything killed, with 48 nodes](r7-everything-killed.md)
- [Consumers did not get what was acknowledged](r7-filled-columns.md)
- [Java's producer gave up a backlog that compressed well](r7-java-splits-a-batch.md)
- [kafka-python yielded records twice when a partition moved](r7-kafka-pythons-leaders.md)
- [Kafka's door grew two stacks for each batch](r7-kafkas-door-grew-two-stacks.md)
- [Digests under the cluster's key](r7-keyed-digests.md)
- [Keys lapse in two steps](r7-keys-lapse-in-two-steps.md)
- [A late commit could outlive its coordinator](r7-late-commits-across-coordinators.md)
- [`load` reads CSV as others do, and leaves out no row that has a name](r7-load-reads-csv-as-others-do.md)
- [Measured on a quiet machine](r7-measured-on-a-quiet-machine.md)
- [Missing evidence means a refusal](r7-missing-evidence-means-a-refusal.md)
- [Overload: refuse less](r7-overload.md)
- [On Ceph, a published table stayed at its first snapshot](r7-publishing-on-ceph.md)
- [Pushing new rows to followers](r7-pushing-to-followers.md)
- [Readers need not wait for a checkpoint](r7-readers-and-checkpoints.md)
- [Readers that are behind](r7-readers-that-are-behind.md)
- [Behind nginx, a broken read looked whole](r7-reads-through-proxies.md)
- [One copy of a row for each zone](r7-relays.md)
- [A request that can remove rows or values names its generation](r7-removals-name-their-generation.md)
- [Roles leave a host that withholds CPU](r7-roles-leave-a-starving-host.md)
- [Running only at format 6 and later](r7-run-only-at-format-6.md)
- [Tokens for one depot's rows, and JWTs in place of stored tokens](r7-signing-in.md)
- [The stages of the wait](r7-stages-of-the-wait.md)
- [Stalled followers kept a copy of their last block](r7-stalled-followers-kept-a-copy.md)
- [Swaps behind each other](r7-swaps-behind-each-other.md)
- [Ten thousand tables in one Kafka request](r7-ten-thousand-tables-in-one-request.md)
- [The bill follows the load](r7-the-bill-follows-the-load.md)
- [The clients' gaps](r7-the-clients-gaps.md)
- [The final figures](r7-the-final-figures.md)
- [The first hour](r7-the-first-hour.md)
- [The hour with faults](r7-the-hour-with-faults.md)
- [The last milliseconds of the standard load, and hosts that take CPU](r7-the-last-milliseconds.md)
- ["Where is my parcel" needed a keyed table](r7-the-newest-row.md)
- [The peak day after the small changes](r7-the-peak-day-after-the-small-changes.md)
- [The record of promises](r7-the-record-of-promises.md)
- [The status page lost clicks, and hid what was busy](r7-the-status-page.md)
- [Three tiers of tests](r7-tiers-of-tests.md)
- [A tombstone with a plain key removed nothing](r7-tombstones-with-plain-keys.md)
- [A Kafka installation could not move over](r7-topics-that-kafkas-tools-manage.md)
- [Two uploaders for the peak day, and hedging beside refusals](r7-two-uploaders.md)
- [Two ways to mend a keyed table made it worse](r7-undoing-in-keyed-tables.md)
- [Verdicts scale with the lag](r7-verdicts-scale-with-the-lag.md)
- [Four listed bugs that no design can fix](r7-what-cannot-be-known-after-a-loss.md)
- [What held readers up](r7-what-held-readers-up.md)
- [What the rules cost a write](r7-what-the-rules-cost-a-write.md)
- [Where a lookup runs](r7-where-a-lookup-runs.md)
- [Where the time goes on the peak day](r7-where-the-time-goes.md)
- [Why the catalog grew, and what it sent](r7-why-the-catalog-grew.md)
- [A backup that spanned a restore made the next one lose writes](r8-a-backup-that-spans-a-restore-makes-the-next-lose-writes-unseen.md)
- [A burst that is sent again is refused for its own later rows](r8-a-burst-that-is-sent-again-is-refused-for-its-own-later-rows.md)
- [A busy damaged table kept a mirror from any cut](r8-a-busy-damaged-table-kept-a-mirror-from-any-cut.md)
- [A confined reader of a keyed table heard of no removal](r8-a-confined-reader-hears-of-no-removal.md)
- [A consumer's copy kept old rows after a key's column was renamed](r8-a-consumers-copy-keeps-old-rows-after-a-key-column-is-renamed.md)
- [A damaged marker made a delete's repeat a reused key](r8-a-damaged-marker-makes-a-deletes-repeat-a-reused-key.md)
- [A damaged note makes `load` double its rows](r8-a-damaged-note-doubles-a-load.md)
- [A delete that spanned finish-upgrade left keys in a rebuilt copy](r8-a-delete-that-spans-finish-upgrade.md)
- [A delete's tombstone for an empty key had no key](r8-a-deletes-tombstone-for-an-empty-key-has-no-key.md)
- [A flood's waiters shared one turn](r8-a-floods-waiters-shared-one-turn.md)
- [A keyed table's start fell when its expired rows were erased](r8-a-keyed-tables-start-falls-when-its-expired-rows-are-erased.md)
- [A large batch of Debezium's was never compared in time](r8-a-large-batch-of-debeziums-is-never-compared-in-time.md)
- [A large purge took newer records of its keys](r8-a-large-purge-takes-newer-records-of-its-keys.md)
- [A long key that looked like a frame removed another row](r8-a-long-key-that-looks-like-a-frame-removes-another-row.md)
- [A mirror kept damaged objects](r8-a-mirror-keeps-damaged-objects.md)
- [A mirror stopped the promoted cluster](r8-a-mirror-stopped-the-promoted-cluster.md)
- [A moment of damaged answers cost a delete its tombstones](r8-a-moment-of-damaged-answers-costs-a-delete-its-tombstones.md)
- [A name passed to another column inside a batch of Debezium's](r8-a-name-passed-to-another-column-inside-a-batch.md)
- [A new field's values went into a renamed column](r8-a-new-field-took-a-renamed-column.md)
- [A node served records that DeleteRecords had taken](r8-a-node-serves-records-that-delete-records-has-taken.md)
- [A partial read beside a lost pack had a deleted key's late row](r8-a-partial-read-had-a-deleted-keys-late-row.md)
- [Erasure leaves a partition's value in the notes of `load`](r8-a-partitions-value-stays-in-a-note.md)
- [A paused move deleted packs that had been moved back](r8-a-paused-move-of-packs-deletes-them-after-they-were-moved-back.md)
- [A paused second promotion ended the new cluster's catalog](r8-a-paused-second-promotion-ends-the-new-clusters-catalog.md)
- [A plain tombstone removed a row that came over HTTP](r8-a-plain-tombstone-removes-a-row-that-came-over-http.md)
- [A command that `restore` printed ran a column's name](r8-a-printed-command-ran-a-columns-name.md)
- [A producer that began after the last cut was stuck](r8-a-producer-that-began-after-the-last-cut-is-stuck-after-a-promotion.md)
- [A producer's tombstone has no value, and copies can take a late row](r8-a-producers-tombstone-has-no-value.md)
- [A promotion kept a job's position and lost its output](r8-a-promotion-keeps-a-jobs-position-and-loses-its-output.md)
- [A reader that restarted as the manual said missed rows](r8-a-reader-that-restarts-as-the-manual-says-misses-rows-after-a-restore.md)
- [A record of many lines took a node past its memory](r8-a-record-of-many-lines-takes-a-node-past-its-memory.md)
- [A record of several lines shut a topic's tombstones out](r8-a-record-of-several-lines-shuts-tombstones-out.md)
- [A refusal blocks an outbox for ever](r8-a-refusal-blocks-an-outbox.md)
- [One 400 let a mirror undo its promotion](r8-a-refused-put-lets-a-mirror-undo-its-promotion.md)
- [A rehearsal's mirror took the real copy over](r8-a-rehearsals-mirror-takes-over-the-real-copy.md)
- [A repeated promotion deleted the new cluster's files](r8-a-repeated-promotion-deletes-the-new-clusters-files.md)
- [A restore dropped the sound rows that a lost write had replaced](r8-a-restore-drops-the-sound-rows-that-a-lost-write-had-replaced.md)
- [A restore forgets a name only if the repeat is harmless](r8-a-restore-forgets-a-name-only-if-the-repeat-is-harmless.md)
- [A restore from a copy of the store revived a token](r8-a-restore-from-a-copy-revives-a-token-and-does-not-say-so.md)
- [A restore gave generations and offsets out twice](r8-a-restore-gave-out-generations-twice.md)
- [A restore kept a keyed table's deleted rows past their deadline](r8-a-restore-keeps-a-keyed-tables-deleted-rows-past-their-deadline.md)
- [`--keep-retention` let a topic's former retention expire its records](r8-a-restore-that-keeps-retention-lets-a-topics-former-retention-expire-its-records.md)
- [A restore that slept long overlooked the nodes](r8-a-restore-that-sleeps-long-overlooks-the-nodes-and-costs-their-writes.md)
- [A restore that was run again left all tokens out](r8-a-restore-that-was-run-again-left-all-tokens-out.md)
- [A rotten manifest held up a published table's erasure](r8-a-rotten-manifest-holds-up-erasure.md)
- [A row that names its writer goes alone](r8-a-row-that-names-its-writer-goes-alone.md)
- [A sign-in rule was passed over for a list in brackets](r8-a-rule-for-a-list-in-brackets.md)
- [A sign-in rule that could not be judged led to a wider one](r8-a-rule-that-cannot-be-judged.md)
- [A salvaged write could no longer be replayed](r8-a-salvaged-write-lost-its-convoy.md)
- [The search for later rows is a condition of the swap](r8-a-search-for-later-rows-is-a-condition-of-the-swap.md)
- [A second undo left a bad row, and succeeded](r8-a-second-undo-leaves-the-first-ones-bad-rows.md)
- [A small jump of the clocks expired rows early](r8-a-small-jump-of-the-clocks-expired-rows-early.md)
- [A partition's start fell from one node to the next](r8-a-start-falls-after-a-delete.md)
- [A starved node made all writes wait for stamps, and kept its readers](r8-a-starved-node-costs-others.md)
- [A table that was made again kept no order of writes](r8-a-table-that-is-made-again-keeps-no-order-of-writes.md)
- [A token that is confined to its own name lost a write to another's](r8-a-token-confined-to-its-own-name-loses-a-write-to-anothers.md)
- [A tombstone for an absent integer removed the row that its bytes spell](r8-a-tombstone-for-an-absent-integer-removes-the-row-that-its-bytes-spell.md)
- [A new consumer kept a key whose tombstone was erased while it read](r8-a-tombstone-outlasts-its-rows.md)
- [A tombstone with an object as its key removed another customer's row](r8-a-tombstone-with-an-object-key-removes-another-customers-row.md)
- [A topic has one spelling of keys](r8-a-topic-has-one-spelling-of-keys.md)
- [A topic showed a retention that its table did not have](r8-a-topic-shows-a-retention-that-a-crash-has-kept-from-its-table.md)
- [A waiting batch of Debezium's forgot its earlier columns](r8-a-waiting-batch-forgot-its-earlier-columns.md)
- [A write keeps its name across tokens](r8-a-write-keeps-its-name-across-tokens.md)
- [A write that is sent again carries its receipt](r8-a-write-that-is-sent-again-carries-its-receipt.md)
- [A write that is sent again was passed by its sender's next](r8-a-write-that-is-sent-again-is-passed-by-its-senders-next.md)
- [A write that was given up was called a duplicate](r8-a-write-that-was-given-up-is-called-a-duplicate.md)
- [A write whose name was lost with its history landed twice](r8-a-write-whose-name-is-lost-with-its-history-lands-twice.md)
- [A writer with a slow clock sent nothing again, and reported success](r8-a-writer-with-a-slow-clock-resends-nothing-and-succeeds.md)
- [An expired JWT ended admin requests, and emptied lists of topics](r8-an-expired-jwt-ends-kafkas-admin-requests-and-lists.md)
- [An expiry moved a start past a row that it left](r8-an-expiry-moves-a-start-past-a-row-that-it-leaves.md)
- [An expiry of many keys held writers and did not end](r8-an-expiry-of-many-keys-holds-writers-and-never-ends.md)
- [An offset by time named a record that nobody gets](r8-an-offset-by-time-names-a-record-that-nobody-gets.md)
- [An offset by time timed out for a quiet partition](r8-an-offset-by-time-times-out-for-a-quiet-partition.md)
- [An older Python client doubles a frame that this one began](r8-an-older-client-doubles-a-frame.md)
- [An unfit row from before its error column never expired](r8-an-unfit-row-from-before-its-error-column-never-expires.md)
- [A write that no index names passed for a hedged copy](r8-an-unnamed-write-passed-for-a-copy.md)
- [An unsigned object in the bucket made an admin token](r8-an-unsigned-object-in-the-bucket-makes-an-admin-token.md)
- [Kafka batches that were ahead of a missing one took all connections](r8-batches-ahead-of-a-missing-one.md)
- [Batches of plain tombstones exhausted a node](r8-batches-of-plain-tombstones-exhaust-a-node.md)
- [A busy cluster fell behind, and stayed behind](r8-checkpoints-starve.md)
- [Debezium's doubtful events are compared with the stored rows](r8-debezium-is-compared-with-the-stored-rows.md)
- [Debezium lost rows once the source's key had another column](r8-debezium-loses-rows-once-the-sources-key-has-another-column.md)
- [Debezium's events waited when a generated column became an ordinary one](r8-debezium-waits-when-a-generated-column-becomes-ordinary.md)
- [Debezium's decimals were rescued without their scale](r8-debezium-with-evolve-keeps-a-decimal-without-its-scale.md)
- [An evolving topic of Debezium's waited for ever at 'infinity'](r8-debezium-with-evolve-waits-for-ever-at-infinity.md)
- [DeleteRecords never landed in a large topic](r8-delete-records-never-lands-in-a-large-topic.md)
- [Deleting one topic shut a token out of its group](r8-deleting-one-topic-shuts-a-token-out-of-its-group.md)
- [The fifteen eased tests](r8-eased-tests.md)
- [Erased rows raised a start that was exact](r8-erased-rows-raised-an-exact-start.md)
- [Removals from compacted topics ran a node out of memory](r8-expiry-in-compacted-topics-runs-a-node-out-of-memory.md)
- [Framed records came back with fields and entries that they never had](r8-framed-records-came-back-with-more.md)
- [Idle Kafka clients shut out other tokens' producers](r8-idle-kafka-clients-shut-out-other-tokens-producers.md)
- [Kafka's records were doubled after a promotion](r8-kafka-records-are-doubled-after-a-promotion.md)
- [librdkafka never reached the end of a changelog](r8-librdkafka-never-reaches-the-end-of-a-changelog.md)
- [Lists of all topics ran a node out of memory](r8-lists-of-all-topics-run-a-node-out-of-memory.md)
- [`load` sent values that the nodes discard or round](r8-load-discarded-values.md)
- [`load` passed over rows that a restore had lost](r8-load-passes-over-rows-that-a-restore-has-lost.md)
- [`load` passes over rows that were given up while the nodes ran](r8-load-passes-over-rows-that-were-given-up-while-the-nodes-ran.md)
- [Five histories joined the long cases](r8-long-histories.md)
- [Many deletes made a keyed table's changes take quadratic time](r8-many-deletes-make-a-keyed-tables-changes-take-quadratic-time.md)
- [The manual's recipes mend a table in place, or stop](r8-mending-in-place.md)
- [Moving from Kafka lost a compacted topic's keys, and doubled what sinks wrote](r8-moving-from-kafka.md)
- [One damaged answer was taken for a damaged object](r8-one-damaged-answer.md)
- [One deleted topic broke kafka-consumer-groups](r8-one-deleted-topic-breaks-kafka-consumer-groups.md)
- [One path for removals](r8-one-path-for-removals.md)
- [Each door listed a write's options by hand](r8-one-sender-for-every-door.md)
- [Protobuf of edition 2024 was a reject](r8-protobuf-of-edition-2024-is-a-reject.md)
- [A published table stayed behind if no ETag ever matched](r8-published-table-stays-behind-if-no-etag-ever-matches.md)
- [Reads of long keys ran a node out of memory](r8-reads-of-long-keys-run-a-node-out-of-memory.md)
- [A schema's references led to two versions of one name](r8-references-led-to-two-versions-of-a-name.md)
- [Requests that are sent again keep their first order](r8-requests-that-are-sent-again-keep-their-order.md)
- [`rejects --resend` and `load` harmed keyed tables that Kafka feeds](r8-resending-kafkas-rejects.md)
- [Senders that send again at once replace each other's newer rows](r8-senders-that-send-again-at-once-replace-each-others-newer-rows.md)
- [Store keys outlived an expired JWT, and a mass revocation](r8-store-keys-end-with-their-token.md)
- [The first region took writes after a promotion](r8-the-first-region-takes-writes-after-a-promotion.md)
- [Three holes in a topic's mark for miskeyed records](r8-three-holes-in-a-topics-mark.md)
- [Three small faults of tokens](r8-three-small-faults-of-signing-in.md)
- [`verify` exited with 0 although it could not compare](r8-verify-passes-although-it-could-not-compare.md)
- [`verify` passed over a dropped table](r8-verify-passes-over-a-dropped-table-that-stops-its-successors-writes.md)
- [Deletes and drops each guessed where a column's values may be](r8-where-a-columns-values-may-be.md)
- [Writes that were sent again landed in an older table](r8-writes-that-are-sent-again-land-in-an-older-table.md)
- [Writes that were sent again were read by the former columns](r8-writes-that-are-sent-again-land-under-the-former-columns.md)
