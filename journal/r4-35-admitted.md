# What the project admitted (commit 08d015a)

Every open way to lose data, answer wrongly, crash, hang, open a hole or break a promise that the project admitted when round 4 began.
[What became of each](r4-35-verdicts.md) is a page of its own.
These rows come from reading, and not all were reproduced; those that were are among [the cases](../test/cases/README.md).
`d/` is docs/, `j/` is journal/, and code is under internal/. Line numbers are those of 08d015a.
"Round 3" marks what was known to be open at the end of that round, but was not written down in the repository.
**†** marks a limit that was written down after a failing run, in place of a fix. "Fix?" is a first opinion, from before any attempt.

## Confirmed data is lost

| id | class | what | admitted | code | fix? |
| --- | --- | --- | --- | --- | --- |
| K1† | LOSS | A store other than the bundled one that comes back empty takes acknowledged writes for about 1 s (13 lost in one check). | d/guarantees.md:11, d/operating.md:150, j/2-older-catalog-and-restore.md:22 | store/check.go, maintain/rollback/guard.go | Mostly: look at the id object after each PUT, before the answer; or copy those packs back. |
| K2 | LOSS | A store that is *older* than the catalog is not noticed. Nodes go on acknowledging into it. | d/operating.md:200 | maintain/rollback/guard.go | Yes: compare the newest marker with the catalog, both ways. |
| K3 | LOSS | Nodes killed with a catalog that comes back old: the last 2 s of acknowledged writes go unnoticed, and their versions are used again. | d/operating.md:199 | maintain/rollback/marker.go | Yes: packs that no version names are evidence; or a marker before the answer, at a price. |
| K4 | LOSS | An etcd restored with a bumped revision (etcd's own advice) is noticed only if it is an epoch behind. Not in docs/. | j/2-older-catalog-and-restore.md:27 | maintain/rollback, catalog/rewind.go | Yes: use a counter of our own, not etcd's revision. |
| K5 | LOSS | A catalog member rolled back in place (snapshot, same inode, no reboot) votes with its old disk. docs/ omit this gap. | j/2-forgetful-catalog-members.md:18 | local/etcd/disk.go | Yes: doubt every restart, or have peers remember the log's end. |
| K6 | LOSS | A stock etcd has no guard against an old disk. `--trust-disk` removes ours. | d/operating.md:75,171 | local/etcd/rejoin.go | No (K3's net only). |
| K7 | LOSS | A restore loses all that came after both the backup and the last checkpoint (up to 3.5 min), though the packs are in the store. | d/operating.md:225 | maintain/backup/roll.go | Partly: packs have no order or names. |
| K8 | LOSS | A restore leaves out a whole table that is not in the backup and has no checkpoint, or has lost one file, and exits 0. | d/operating.md:218 | maintain/backup/restore.go | Yes: exit non-zero; keep its objects from garbage collection. |
| K9 | LOSS | Two pack stores lost: the last minutes of writes go. | d/pack-stores.md:27 | store/packs | No (beyond the fault model). |
| K10 | LOSS | A pack store that is swapped while in use takes packs for 1 s, which then have one copy. | d/pack-stores.md:29 | store/packs/watch.go | Yes: treat it as lacking from before the last look. |
| K11† | LOSS | A pack store that comes back old unseen shows `ok`; its packs have one copy, and checkpoints are not hurried. | d/pack-stores.md:34 | store/packs/watch.go | Yes: a rising marker in each store. |
| K12† | LOSS | Two overwrites at once lose a row for any engine that does not look like Java, PyIceberg or DuckDB. The fix was not reviewed. | j/r3-6-statements.md:73, round 3 | server/iceberg/rebase/survivors.go | Yes: conflict if a cancelled row has gone. |
| K13 | LOSS | Retention goes by the clocks of one or two nodes. A clock that jumps expires young rows, and rows younger than the rule can't be had back. | d/guarantees.md:56, d/deleting.md:52,85 | maintain/retention.go, write/remove/expire.go | Yes: a quorum of clocks, or the store's; keep expired rows for a period. |
| K14 | LOSS | The history has one copy, and shares an object with the dedup index. Once trimmed, a producer's index can't be rebuilt. | d/storage.md:135, d/deleting.md:60 | format/archive/rebuild.go | Partly. |
| K15 | LOSS | librdkafka's epoch wraps after 32,768 failures; equal bytes under equal numbers are then dropped as a repeat. | d/kafka.md:91 | table/stream.go:23 | Hard; very rare. |
| K16 | LOSS | After a restore a Kafka producer goes on past the lost batches, without a word. | d/kafka.md:85 | server/kafka/order, write/commit/streams.go | Could log it. |
| K17 | LOSS | Acknowledged fields that are named like a dropped column are discarded. Kafka's keys, headers and timestamps are too. | d/dirty-rows.md:26, d/kafka.md:4 | table/intake.go | By design. |
| K18 | LOSS | The bundled store is one disk, and refuses to start over one damaged record of its log. | d/store.md:60,77 | local/objects/disk/recover.go | The second, yes. |
| K19 | LOSS | `load` knows a file by name, partition and first row: another such file is "taken for the first". A NaN becomes null. | d/cli.md:88,122-130 | cli/load/producer.go | Partly (it stops if they differ). |
| K20 | LOSS | No upgrade from e278847 (format 2) or 6c1e029. The way out moves rows only: names, tokens, rejects, rules and history stay behind. | d/upgrading.md:43,65 | table/format.go | Yes, if those count as releases. |

## Wrong answers, and rows that land twice

| id | class | what | admitted | code | fix? |
| --- | --- | --- | --- | --- | --- |
| K21† | WRONG | A repeat that lies unread in a frozen node lands twice, unless it is read within 1 s of waking (seed 2922). Safety now depends on timing, against d/guarantees.md:17. | d/guarantees.md:59, j/2-bugs-found.md:255, round 3 | write/machine/machine.go:28,90,225 | Yes: stamp a connection's bytes with the epoch before the freeze, or close all connections on waking. |
| K22 | WRONG | A key is forgotten after 15 min (30 epochs); a shorter `--epoch-length` on one node shortens that for all. Nothing refuses it. | d/guarantees.md:58, d/operating.md:87 | maintain/lead.go | Yes: store the setting in the catalog. |
| K23 | WRONG | `--erase-within` and `--put-budget` must be equal on all nodes, unchecked. One node's short value erases early for all. | d/deleting.md:89, d/operating.md:84 | maintain/erase.go, dropped.go | Yes: the same. |
| K24 | WRONG | A restore brings back deleted rows, dropped tables and revoked tokens, and gives lost versions' numbers to other writes. | d/operating.md:231-237, d/deleting.md:105 | maintain/backup | Partly: keep notes in the store. |
| K25 | WRONG | A restore does not mention a change whose note was not stored (store down, node died). | d/operating.md:222, j/r3-1-deletes-and-restore.md:24 | maintain/backup/notes.go | Yes: note it before. |
| K26 | WRONG | A repeated delete without `Turntable-Generation` deletes from the table that has taken the name. | d/deleting.md:20 | server/httpapi/delete.go | Yes: ask former tables, as Kafka does. |
| K27 | WRONG | A repeated HTTP write lands again in the table that has taken the name. | d/altering.md:36 | write/former.go | Yes: the same. |
| K28 | WRONG | A Kafka repeat lands again once its old table is erased, or after 4,096 renames and drops. | d/kafka.md:85, j/2-changed-tests.md:335 | catalog/former.go:13 | Yes: refuse when the list has been cut. |
| K29† | WRONG | librdkafka doubles records once any batch times out or is too large. Without idempotence any retry may. | d/kafka.md:34,72 | the client | No. |
| K30 | WRONG | A follower that resumes with `after=` and no generation goes on in another table. Followers are told of no delete or update. | d/altering.md:48, d/api.md:128,158 | server/httpapi/follow.go | By design. |
| K31 | WRONG | A delete may leave a matching row whose version is lower than its own, so the history is not serial. | d/deleting.md:17 | write/remove/remove.go | Yes: search the gap. |
| K32 | WRONG | An engine's DELETE of a row that was updated meanwhile succeeds and leaves it. Two MERGEs insert one key twice. The first is not snapshot isolation. | d/iceberg.md:107-111, d/guarantees.md:139 | write/remove/edit.go | The first, yes (409). |
| K33 | WRONG | Through `/iceberg/rw`, Spark's `refresh()` misses acknowledged rows for up to 21 epochs (promise 3). | d/iceberg.md:117-119, d/guarantees.md:88 | server/iceberg/pins.go | Hard. |
| K34† | WRONG | DuckDB gets an older snapshot if its clock is 9 s behind or its transaction is 9 s old (promise 3); its travel to the last 9 s shows newer rows. | d/iceberg.md:232 | server/iceberg/timetravel.go | Partly: fail, not answer. |
| K35† | WRONG | Time travel by timestamp is up to 60 s early or 10 s late. `/iceberg/rw` shows old rows under today's columns. | d/iceberg.md:156,217 | server/iceberg/timetravel.go | Yes: make it a gap. |
| K36† | WRONG | PyIceberg: `!=` matches nulls of added columns; filters on widened columns match nulls or round. | d/iceberg.md:227, j/r3-1-values.md:23 | server/iceberg/copies.go | By rewriting files; the fault is PyIceberg's. |
| K37 | WRONG | Spark streams may begin with older rows, and one option skips all older rows. Incremental reads pass over deletes. | d/iceberg.md:198-208 | server/iceberg/publish.go | Hard. |
| K38 | WRONG | `TestSeedsWithEdits`: a conflict's second question can get 504. Retention, erasure or a rename between load and commit were never tried. | j/2-changed-tests.md:364, round 3 | write/remove/edit.go | Test it. |
| K39 | WRONG | Digits finer than a microsecond are dropped, and a float is rounded, without a word. | d/rows.md:16,26 | format/rows/time.go | By design. |
| K40 | WRONG | A write's digest has 64 bits, and a dropped column leaves every earlier version at once, with no undo. | d/deleting.md:100, d/altering.md:43 | table/write.go, table/alter.go | The second, yes. |

## Conflicts, stalls and hangs (promises 4 and 5)

| id | class | what | admitted | code | fix? |
| --- | --- | --- | --- | --- | --- |
| K41 | PROMISE | Clients see conflicts: an engine's UPDATE gets 409. **So does a plain append** onto a lapsed view or after an ALTER, though d/guarantees.md:137 says never. | d/iceberg.md:104,115,137, round 3 | server/iceberg/commit.go, pins.go:35 | For appends, yes. |
| K42† | PROMISE | Classic turns on a slow catalog take over 15 s with no fault. | d/guarantees.md:111 | write/commit/turns.go | Yes: remove the mode, or let the holder take all. |
| K43† | PROMISE | Classic turns, half the nodes hanging, catalog 500 ms away: over 15 s in 1 seed of 60, "not fixed". d/guarantees.md:113 says that the bound holds. | j/r3-2-slow-and-hung.md:57 | cluster/member/verdict.go | The same. |
| K44† | PROMISE | Changes of one table land one to a swap, and each refused name costs a swap: a drop waited over 15 s. | j/2-bugs-found.md:94,108 | write/commit/draft.go | Yes. |
| K45† | PROMISE | Two sides can each take the view from the other; one that took it in vain waits two minutes, even if it is by then the only side that works. | d/guarantees.md:106-109 | cluster/member/outside.go | Probably. |
| K46† | PROMISE | No bound on a network that loses packets. A catalog slower than 1 s counts as down. | d/guarantees.md:103,111 | cluster/member/heartbeat.go | Partly. |
| K47† | PROMISE | A starved or flooded node can be evicted; "fixed as far as the simulator can show". CI no longer runs starved. One row still says Open. | d/guarantees.md:40, j/2-bugs-found.md:256, j/2-changed-tests.md:19 | cluster/member/peer.go | Costs time only. |
| K48 | PROMISE | A starved or lossy holder keeps its turn while its queue grows (75 s seen; p99 of 61 s at 30×). The slow verdict is late in 38 of 1,000 runs. | j/r3-4-separate-machines.md:51, j/r3-2-slow-and-hung.md:20,47 | cluster/member/slow.go, write/commit/roles.go | Yes: pass the turn on when the queue only grows. |
| K49 | PROMISE | A node without the store holds up checkpoints for 1.5 to 5 min (a hot table gets 429), and garbage collection for its shifts. | d/storage.md:58,160, j/2-bugs-found.md:26 | maintain/schedule.go | Yes: unfit nodes own nothing. |
| K50 | HANG | One lost or damaged pack stops its table's checkpoints for good; the table ends in 429, and other tables' erasure stops too. No command gets past it. | d/storage.md:174, d/deleting.md:94 | maintain/checkpoint.go | Yes: an operator's command. |
| K51 | HANG | Writes that need a lost run of the dedup index fail until its object is put back. | d/storage.md:136 | format/archive/rebuild.go | Partly. |
| K52† | HANG | A Kafka producer hangs after drop, create and undrop if its connection is lost too; after a restore it must repeat on one connection. | j/2-bugs-found.md:96,180 | server/kafka/order | Yes. |
| K53 | PROMISE | A Kafka producer waits 30 s or more for a paused node. | d/kafka.md:89 | the client | No. |
| K54 | HANG | The Go client's `Rows`, `Follow` and `History` wait for ever on a frozen node. | d/clients.md:51 | client/ | Yes: a deadline on silence. |
| K55 | HANG | Under classic turns small deletes starve a huge one. | round 3, j/r3-5-mistakes.md:42 | write/commit/removals.go | As K42. |
| K56 | HANG | After a power cut the catalog waits for all its members, or for an operator. A node can't start while the store is down. | d/operating.md:169, j/2-older-catalog-and-restore.md:27 | local/etcd/rejoin.go | The first is the price of safety. |
| K57 | HANG | Tails are bounded one by one, not in sum: they can fill the catalog. One admin token can use its room up. | j/r3-1-full-catalog.md:43 | catalog/room.go | Yes. |
| K58 | PROMISE | One client slows others 2.5 to 8 times (`make neighbours` is red, and not in CI). A flooded table twice took over 7 s to recover, cause unknown. | round 3, j/r3-4-attack.md:26, j/r3-2-overload.md:49 | write/admission | Hard; time only. |
| K59 | PROMISE | **Three benchmark runs with cuts exited 1 and were not diagnosed.** Exit 1 is the history checker's verdict. Two runs at 100× were not checked. | round 3, j/r3-4-separate-machines.md:36,52 | bench/history | Diagnose it. |
| K60† | PROMISE | `--put-budget` is overspent unreported: several overdrafts, or a burst of engines' parts (seed 3431; the workload was bounded). | j/2-bugs-found.md:93,107, j/2-changed-tests.md (777f68f) | write/upload/budget.go | Yes; money only. |

## Crashes and memory

| id | class | what | admitted | code | fix? |
| --- | --- | --- | --- | --- | --- |
| K61 | CRASH | Deletes' bitmaps grow with the table, without a bound (1,001 MiB for a billion rows), and each table that is read holds one. | d/deleting.md:25,121, j/r3-5-mistakes.md:44 | write/remove, format/archive/shared_sets.go | Yes: ranges. |
| K62 | CRASH | A version is never split, so its footer and its file (2 GiB) have no smaller bound. Rejects' files are in no chunk: "don't keep gigabytes", though a producer decides that. | j/r2-1-memory-of-rows.md:63, d/rejects.md:44 | maintain/checkpoint.go | Yes. |
| K63 | CRASH | etcd keeps 50,000 log entries whatever their size: changes to wide tables cost it gigabytes. | j/r3-1-full-catalog.md:45 | local/etcd/etcd.go | Yes: a smaller snapshot count. |
| K64 | CRASH | A producer's dedup index grows for ever (51 bytes a write); beyond 85 million names writes wait for the store. | d/deleting.md:60, d/storage.md:125 | format/archive | By design. |
| K65 | CRASH | The foreign Parquet reader had one minute of fuzzing and no read-through; running out of memory can't be recovered from. | j/r3-6-statements.md:31, round 3 | format/interchange/parquetin.go | Test it. |
| K66 | HANG | One token can take all memory for followers, or all places for reads. Thousands of queries take a core. 9,000 bodies that time out at once slow all. | j/r2-4-followers.md:108-110, j/2-changed-tests.md:343 | read/follow | Yes. |

## Security and erasure

| id | class | what | admitted | code | fix? |
| --- | --- | --- | --- | --- | --- |
| K67 | SECURITY | Vended keys outlive a revocation by 30 min, and show deleted rows and dropped columns. | d/security.md:80 | store/vend.go | Shorter keys; the bundled store could ask. |
| K68† | SECURITY | Admins' keys and the lasting engine keys may write and delete `*-deletes.parquet` beside our data, not kept apart by token. The lasting keys read all tables, and can change what others have staged. | d/store.md:42,51, j/r3-6-store-keys.md:23, round 3 | store/policy.go, table/layout.go:160 | Partly. |
| K69 | SECURITY | A restore revives revoked tokens. Tokens that a revoked token made live on. | d/operating.md:234, d/security.md:77 | maintain/backup, server/auth | Yes: notes in the store. |
| K70 | SECURITY | Tokens name tables, so a rename or a new table moves rights. | d/altering.md:38 | server/auth/grant.go | Yes: bind to ids. |
| K71 | SECURITY | The first admin token can't be revoked. Members' certificates never expire. The secret can be guessed offline. | d/security.md:24,78,100 | cluster/trust | Partly. |
| K72 | SECURITY | The bundled store speaks plain HTTP by default, and a request can be replayed for a day. `--debug-listen` is open to all. | d/store.md:62, d/security.md:12 | local/objects/auth.go | Yes. |
| K73 | SECURITY | An unbound token can use up any producer's numbers. An `append` token learns the names of tables. | d/security.md:65,67 | server/auth | By design. |
| K74 | SECURITY | A request with both `Content-Length` and `Transfer-Encoding` keeps its connection (smuggling behind a proxy). | j/r3-4-attack.md:30 | server/httpapi/server.go | Yes: close it. |
| K75 | PROMISE | Erasure misses its deadline when a round is slow, a pack store is away or any table is stuck. It never reaches unfinished uploads (30 min; for ever on S3) or a replaced pack store. | d/deleting.md:94, d/store.md:21, j/r3-1-erasure.md:43 | maintain/erase.go, gc.go | Partly. |
| K76 | PROMISE | A delete does not search rejects, nor a drop of a column the rejects or the rescue column. A 64-bit digest of each body stays. | d/rejects.md:34, d/dirty-rows.md:26, d/deleting.md:100 | write/remove | By design. |
| K77 | PROMISE | Tokens expire by each node's own clock. | d/security.md:75 | server/auth/tokens.go | By design. |

## Never checked

| id | what | admitted |
| --- | --- | --- |
| K78 | The independent check covers no Kafka, deletes, retention, drops, renames, depots' tokens, engines' commits, power cuts or full disks. | d/guarantees.md:46, round 3 |
| K79 | Nothing ran on S3, STS or S3 Express. The image, Kubernetes and systemd files were never started. | README.md:78, deploy/README.md:8-10 |
| K80 | Stored and peer formats are not frozen by golden files; no million seeds were run. | round 3 |
| K81 | The model and the simulator have no reads. `stream.pml` found two faults when an epoch goes over half way round. | d/guarantees.md:90, j/r3-2-model.md:20 |
| K82 | Whole CI did not run on the last commits; 23,000 lines were not read whole; a test's second failure was never seen again. | round 3 |

## Added later

| id | class | what | admitted | code | fix? |
| --- | --- | --- | --- | --- | --- |
| K83 | HANG | While the store was full, restarted nodes could not join again. | d/separate-machines.md:112 | maintain/rollback/guard.go (`admit` leaves a marker) | Yes. |
| K84 | PROMISE | After a power cut one write waited 74 s; 13 s since a cache was added, in one run. | d/separate-machines.md:103, j/r3-4-separate-machines.md:22 | write/commit/lookups.go | Time only. |
