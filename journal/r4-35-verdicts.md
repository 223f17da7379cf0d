# What became of each thing that was admitted

One line for each of [the 84 admissions](r4-35-admitted.md). *Fixed* names the entry, and anything that is left. *Open* names the test, and is among the [known issues](../README.md#known-issues).
*Undecided* means that it was neither shown again nor ruled out. The verdicts come from reading the fixes, their tests and today's documents; a line says so where something was run for it.
The P numbers are those of [the list of promises](../test/independent/promises.md).

| id | verdict | |
| --- | --- | --- |
| K1 | fixed | [The entry](r4-30-old-store.md). Every upload now depends on the newest marker, on any server. |
| K2 | fixed | [The entry](r4-30-old-store.md), and [that for a snapshot of the last 2 s](r4-30-store-snapshot-of-the-last-moment.md). [Behind a proxy too](r4-30-store-restart-went-unseen.md), and [behind a late swap](r4-30-store-snapshot-behind-a-late-swap.md). So is [a swap that is held up across the restart](r4-30-swap-across-a-store-restart.md). |
| K3 | fixed | [The entry](r4-30-catalog-rolled-back-by-a-moment.md), and [that for readers](r4-30-readers-saw-unstamped-versions.md). |
| K4 | fixed | [The entry](r4-30-old-catalog-outruns-guard.md), and K3 for the last seconds. |
| K5 | fixed | [The entry](r4-30-catalog-member-rolled-back-in-place.md). A copy from the last 5 ms before a crash still passes. That has no test. |
| K6 | open | Turntable cannot change how another etcd votes, and `--trust-disk` is the operator's own word. Nodes refuse a catalog that has gone back (`bumped-catalog-snapshot-is-not-noticed`), but for what is left of K3. |
| K7 | fixed | `a-lost-catalog-costs-the-last-writes`. Each version's record is now [in the store before its acknowledgment](r4-30-lost-catalog-costs-the-last-writes.md). |
| K8 | fixed | [The entry](r4-30-restore-loses-silently.md). |
| K9 | no bug | Packs have two copies, and two lost disks are beyond that. Losses one after another are [fixed](r4-30-pack-stores-lose-copies.md), and a restore names what is gone. |
| K10 | fixed | [The entry](r4-30-pack-stores-lose-copies.md). Such packs are copied again. |
| K11 | fixed | [The entry](r4-30-pack-stores-lose-copies.md). |
| K12 | fixed | [The entry](r4-31-overwrites.md), and the case `two-overwrites-still-lose-a-row`. Only Spark, PyIceberg and DuckDB were tried. |
| K13 | fixed | [The entry](r4-29-one-clock-expired-young-rows.md). |
| K14 | no bug | An object that the store has acknowledged and then loses is the store's fault, and the history is no different from the rows in that. Its loss now [costs no row](r4-30-restore-loses-silently.md), and a restore says that repeats from the gap may land again. |
| K15 | fixed | [The entry](r4-29-kafka-epoch-wrap.md), but for a lap that ends where it began, which is open: `kafka-epoch-lap-ends-where-it-began`. |
| K16 | fixed | The gap is [logged](r4-29-kafka-batch-outlived-its-table.md). The loss itself is K7. |
| K17 | no bug | Discarding such a field is what keeps a dropped column's values out (P25), and only a Kafka record's value is promised to be stored. |
| K18 | fixed | [The entry](r4-30-damaged-log-record.md). That the bundled store is one disk is among the README's limits. |
| K19 | fixed | [The entry](r4-32-load-mistook-one-file-for-another.md), and [that for another machine](r4-32-load-depended-on-its-machine.md). `load` counts the NaNs that it makes null, so that is no bug. |
| K20 | no bug | Neither was a release. e278847 is refused untouched, with the way to move its rows. 6c1e029 is tested by `TestACatalogWithoutAnIDOrTagsIsOfAnEarlierRelease`. |
| K21 | fixed | [The entry](r4-29-repeat-outlived-its-key.md). |
| K22 | fixed | [The entry](r4-29-one-node-changed-settings.md). The 15 minutes are P1's stated terms for a key, and sequence numbers have no limit. |
| K23 | fixed | [The entry](r4-29-one-node-changed-settings.md). `--put-budget` may still differ, which changes only the bill. |
| K24 | fixed | [The entry](r4-30-restore-changes-answers.md). Revoked tokens stay revoked, and lost versions' numbers come with a new generation. Deletes and drops that went with the catalog are named, and undone only with `--accept-loss`; that loss is K7. |
| K25 | fixed | [The entry](r4-30-restore-changes-answers.md), and [that for a store that is down](r4-30-revocation-was-not-noted.md). |
| K26 | fixed | [The entry](r4-29-retry-landed-in-two-tables.md), but for a bare request after a drop, which is open as K27. |
| K27 | fixed | [The entry](r4-29-retry-landed-in-two-tables.md), but for a bare request after a drop, which is open: `bare-retry-after-a-drop-lands-in-two-tables`. |
| K28 | fixed | [The entry](r4-29-kafka-batch-outlived-its-table.md). |
| K29 | open | `librdkafka-doubles-a-record-after-a-timeout`. A retry without idempotence is a new write. |
| K30 | no bug | A follower is promised appended rows (P31). One that sends no generation asks for whichever table has the name, and both clients send it. |
| K31 | fixed | [The entry](r4-31-deletes.md). |
| K32 | fixed | [The entry](r4-31-deletes.md), at the price of [a conflict](r4-35-same-row-conflict.md). Two MERGEs that insert one key are allowed by snapshot isolation, and tables have no keys. |
| K33 | fixed | [The entry](r4-31-pins.md). |
| K34 | fixed | [The entry](r4-31-duckdb.md), but for a clock that is over 20 s slow, which is among the [known issues](../README.md#known-issues). |
| K35 | no bug | Engines are promised a snapshot within those bounds or an error, and DuckDB's is [now exact](r4-31-duckdb.md). A writer must see today's columns, and `/iceberg` shows the old ones. |
| K36 | open | [Fixed](r4-31-pyiceberg-filters.md) but for incremental reads, which is `test_pyiceberg_filters_an_incremental_read_from_before_an_alteration`. The deletes that it caused are [fixed](r4-31-statistics.md). |
| K37 | fixed | [The entry](r4-31-incremental-reads.md). An incremental read gives appended rows, as on any Iceberg table. |
| K38 | no bug | `holds-commits-across-retention-erasure-and-renames` tried those, and holds. A 504 is a true answer, and the repeat settles it. |
| K39 | no bug | Those are the types' precisions, as in Iceberg. Types that `load` chose by itself are [fixed](r4-32-inferred-types-changed-values.md). |
| K40 | no bug | A digest is compared only under one name, so a collision needs a client that reuses its own name, and has one chance in 2⁶⁴. A dropped column's leaving every version is itself promised (P51). Dropping one by mistake is [harder now](r4-30-ignored-parameters.md). |
| K41 | open | Appends are [fixed](r4-31-appends.md). [The conflict over one row](r4-35-same-row-conflict.md) can't be: `engine-delete-of-an-updated-row-gets-a-conflict`. |
| K42 | undecided | No peer has failed there, so promise 4 is not at stake. 48 nodes on a catalog 600 ms away kept within 15 s in three simulated runs. Larger clusters were not tried, so the caveat stays. |
| K43 | undecided | Not shown again in 72 simulated runs with twelve of 24 nodes hanging, but no fix is known to have ended it. Its twin is open: the script `many-nodes-lose-only-their-full-swaps`. |
| K44 | undecided | Changes of one table still land one to a swap. No seed of 20,000 with alterations showed a wait of 15 s at 08d015a, and no script was written for it. |
| K45 | fixed | [The entry](r4-34-majority-locked-out.md). |
| K46 | no bug | Promise 4 is about peers. No bound is possible on a network that may lose every packet, or a catalog that does not answer. One node's bad link is [fixed](r4-34-holder-with-small-packets.md). |
| K47 | undecided | An eviction under starvation breaks P74 and costs only time. `16-a-starved-cluster-stays` passed under 537 seeds. It was not tried again on real processes. |
| K48 | open | The late verdict is `TestTwoSlowNodesOfThreeAreExpectedToKeepTheirRoles`. The starved holder was seen only on separate machines, and was not tried again. |
| K49 | fixed | [The entry](r4-34-storeless-owner.md). |
| K50 | fixed | [The entry](r4-30-lost-pack-ends-table.md). Until the operator does that, other tables' erasure waits, which is open as K75. |
| K51 | fixed | `restore --accept-loss` [gives the run up](r4-30-restore-loses-silently.md), and a run whose history is whole is [rebuilt](r4-30-rot-as-500.md). Until then a refusal is the only answer that can't double a write. |
| K52 | fixed | [The entry](r4-34-kafka-stuck-after-rename.md). After a restore a producer must still repeat on one connection; no client that never does so was tried. |
| K53 | open | `kafka-paused-node-holds-producers`. |
| K54 | fixed | [The entry](r4-34-client-waited-on-a-frozen-node.md). |
| K55 | fixed | [The entry](r4-34-large-deletes.md). |
| K56 | no bug | A member that may be old must catch up before it votes, and a node must compare the catalog with the store before it answers. Both waits are that promise. |
| K57 | fixed | [The entry](r4-34-tails-filled-the-catalog.md), and [that for admins' share of the room](r4-33-catalog-room.md). |
| K58 | open | `make neighbours`. The flooded table's 7 s were not looked into. |
| K59 | undecided | 19 runs with cuts did not show it again. One way to exit 1 wrongly is [fixed](r4-34-bench-blamed-the-next-fault.md), but the three runs' records are gone. |
| K60 | fixed | [A pause hid an overspend.](r4-34-a-pause-hid-an-overspend.md) |
| K61 | fixed | [The entry](r4-33-scattered-deletes.md). Ids still take a bit for each row of a table, so a removal that would not fit into memory is refused. |
| K62 | no bug | The bounds on a commit hold it. The worst that we could make, 1,020 rows of 8 MiB in 1,000 columns, took a node to 859 MiB, and three such commits together to 902. Gigabytes of rejects were not tried. |
| K63 | fixed | [The entry](r4-33-catalog-memory.md). |
| K64 | no bug | It is the price of remembering sequence numbers for ever, which P48 allows for. Memory stays bounded. |
| K65 | fixed | [The entry](r4-33-parquet-pages.md), and [its twin for Avro](r4-33-avro-schema.md). |
| K66 | fixed | [The entry](r4-33-follows.md). That one client's work slows others is K58. |
| K67 | fixed | [The entry](r4-33-revoked-keys.md) on the bundled store. Another store offers no way to revoke one session's keys, and P97 allows their 30 minutes. |
| K68 | no bug | Only an admin of the table gets such keys, and it may delete every row anyway. They reach no object of ours. The lasting keys are the operator's, and no token gets them. |
| K69 | fixed | [The entry](r4-30-restore-changes-answers.md), and K25. A token that a revoked one made is a token of its own, which `token list` shows. |
| K70 | no bug | Rights move only when an admin of both names moves a table (P92), which was tried. |
| K71 | no bug | The first token and the certificates come from the secret, and change with it. A random secret of 256 bits can't be guessed. The way in which a client's token became the first is [fixed](r4-33-a-clients-token-became-admin.md). |
| K72 | no bug | The store listens on loopback unless told otherwise, has TLS, and takes only signed requests (P98). `--debug-listen` is off by default. No promise covers a network that is overheard. |
| K73 | no bug | `--producer` and `--tables` are what limit a token to its own numbers and names (P92, P93). |
| K74 | fixed | [The entry](r4-33-connections.md). |
| K75 | open | `TestADamagedPackIsExpectedToKeepOtherTablesValues`. A stuck table's writes are now [copied out of their packs](r4-35-stuck-table-keeps-values.md), but a pack with a damaged one stays until the operator gives that up. No one can erase from a pack store that is away. A [full store](r4-30-full-store.md), an [unreadable root](r4-30-unreadable-root.md) and [long names](r4-33-staged-names-block-erasure.md) no longer stop erasure. |
| K76 | no bug | Rejects and rescued fields are other values than those removed, each with a delete of its own, and a delete's answer counts the table's rejects. A digest is no value, though it can confirm a guess at a whole body. |
| K77 | no bug | That is the stated rule, and no single clock deletes a token (P96). |
| K78 | fixed | The mixed history covers those, but for power cuts and full disks. [Its runs](r4-35-checks.md) say what is still unchecked. |
| K79 | undecided | Nothing has run on Amazon's services or Kubernetes, as the README says. The systemd files were tried, and [had a bug](r4-35-systemd-store.md). |
| K80 | fixed | [The entry](r4-35-formats-were-not-pinned.md). [The checks](r4-35-checks.md) say which seeds were run. |
| K81 | no bug | Reads are checked on real processes. The epoch that goes round is K15. |
| K82 | no bug | It names no fault of the system. Work now lands only after the whole of CI. |
| K83 | fixed | [The entry](r4-30-full-store.md). |
| K84 | undecided | It needs 270,000 waiting writes on separate machines, and was not run again. The last 13 s were within the bound. |

## Suspicions about disks and hostile clients

| suspicion | verdict |
| --- | --- |
| A node starts while `restore --overwrite` runs. | [Fixed.](r4-30-restore-destroys-live-catalog.md) |
| A sleeping node's marks of garbage outlive a restore. | [Fixed:](r4-30-node-sleeps-through-restore.md) it starts afresh. A delete that it had already sent is not ruled out, and was not shown. |
| A raised revision hides a rollback. | [Fixed.](r4-30-old-catalog-outruns-guard.md) |
| A stuck table keeps a pack store "lacking", so `pack-stores replace` is refused. | It loses nothing, and ends once the lost write is [given up](r4-30-lost-pack-ends-table.md). |
| `restore --overwrite` after a move back cuts the tails. | Fixed: `overwrite-after-a-move-back-drops-the-tails`. |
| One flipped bit keeps the bundled store from starting. | [Fixed.](r4-30-damaged-log-record.md) |
| After lossless restores, `verify` once called a sound table damaged. | A restore now prefers the manifest that the backup names to another of the same version. It was not seen again. |
| A damaged `metadata.json` fails loads. | [Fixed.](r4-30-damaged-metadata.md) |
| `verify` passes an old catalog. | [Fixed.](r4-30-verify-passed-an-old-catalog.md) |
| A stranger holds the peer port's handshakes. | [Fixed.](r4-33-peer-handshakes.md) [So are the catalog's ports.](r4-33-catalog-handshakes.md) |
| One commit is one data file, whatever its footer. | K62. |
| A write takes a delete's key. | [Fixed.](r4-33-write-took-a-deletes-key.md) |
| A small gzipped CSV makes millions of rejects, or a token fills the store in another way. | Open: `a-write-token-fills-the-store`. Only a quota for each token would end it, and none was built. |

## Leads that testers left without a case

| lead | verdict |
| --- | --- |
| Spark overwrites a column called `__row_operation`. | [Fixed.](r4-31-spark-overwrote-a-column.md) |
| Other names that engines use inside do the same. | No bug. That entry lists those that were tried. They give the right rows, or an error of Spark's own. |
| A restore does not name lost rows if as many were deleted. | [Fixed.](r4-30-deleted-rows-hid-lost-ones.md) |
| `verify` stops at a table that is renamed or dropped. | [Fixed.](r4-30-verify-stopped-at-a-renamed-table.md) |
| Sarama fails records with `KAFKA_STORAGE_ERROR`. | [A bug of Sarama before 1.43.3.](r4-34-old-sarama-fails-records.md) The document now says so. |

## Suspicions from a last reading

| suspicion | verdict |
| --- | --- |
| A catalog member votes while its seal says that it is learning. | [Fixed.](r4-30-promoted-member-denied-its-log.md) |
| A late rule lands after a `retain` that changed nothing. | [Fixed.](r4-29-late-rule-followed-retain-off.md) |
| A late change lands after another request that changed nothing: for the present name, type or rescue column, or for a column that is there. | No bug, by reading. A change whose outcome is unknown may still land. A late name, type or rescue column removes no value, and adding a column does not withdraw a drop of it. |
| Nodes that share a name skip a lone node's wait. | [Fixed.](r4-29-namesakes-skipped-the-wait.md) |
| A node ends at its start if two pack stores are silent at its own addresses. | [Fixed.](r4-30-silent-pack-stores-ended-a-start.md) |
