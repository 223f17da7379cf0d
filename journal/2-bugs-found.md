# Bugs that the tests found

| bug | layer that found it | fix |
| --- | --- | --- |
| A holder whose loads from the catalog kept timing out was never evicted: each retry restarted the clock that says "stuck". Latent: it needs loads that time out in under 2.5 s, as the simulator's do; the real client retries for 4 s. | simulator, 7 of the first 3,000 seeds | A run of loads that time out counts as one wait. The first fix counted every failed load, and so would have let one unreadable table evict each of its holders in turn. `10-heartbeats-flow-while-commits-hang.script` |
| A node whose request to join landed long after it had been cut off called itself ready for about 2 s more, past the promised 5 s. | simulator, 1 seed in 30,000 | A new member judges at once by the silence it has already seen. `bug-late-join-behind-a-cut.script` |
| A node in a minority, cut off from its last friends just as they evicted the rest, counted their old pongs as a majority of the new view and called itself ready. | simulator, 1 seed in 30,000 | After the view shrinks, an isolated node needs fresh pongs. `bug-minority-becomes-majority-on-old-pongs.script` |
| A batch of 1,000 deletes had the same 2 s as a small PUT. Our store needs milliseconds; SeaweedFS needed longer, so each try timed out, and clean-up would have failed on any store like it. | the store's suite on a server we didn't write | Deletes get 30 ms more for each key, and listings 3 s more. `TestALongDeleteIsWaitedFor` |
| A peer's message with the highest possible ticket made a node that was alone in its view claim for ever, and overflow its stack. | reading the code, then `commit.FuzzMachine` | Counters above 2⁶³ don't decode. |
| One changed byte in an Arrow body could end a node: the library read a buffer count from beyond its list and asked for 8 TiB. Found before Arrow bodies were served. | changing every byte of small streams | The metadata is checked against the schema first. `TestNoChangedByteDoesHarm` |
| A read that failed part-way looked whole to an HTTP/1.0 client or proxy. | reading the code, then a test that failed | The connection is reset. `TestAFailedReadIsAnErrorBeforeTheFirstByteAndAnAbortAfter` |
| A Parquet footer that claimed a list of millions of entries made the Thrift decoder allocate until the node died. Only bytes with a valid checksum get that far. | fuzzing, `FuzzDecode` | A list may not be longer than the bytes that are left. The input is a seed of that test. |
| After a whole catalog had moved to other ports, a replaced member replayed the old addresses from the log and was never promoted. | real processes: `TestWholeCatalogStartsFromACopyOnOtherPorts` | A member that has moved commits its new address. |
| With two equal clock readings, a node took its old copy of the tokens for a fresh one. | unit test under a fake clock | The copy must be strictly newer. `TestRightsAndTables` |
| The store's client ignored `AWS_CA_BUNDLE`, so it could not use a store with a private certificate. | real processes: `TestOwnCertificatesEverywhere` | It takes the SDK's authorities. |
| DuckDB missed acknowledged writes on a busy table: it fell back to the previous snapshot whenever the head had landed after its query began. | outside readers, while writes ran | DuckDB is sent a backdated snapshot log. `4-iceberg-engines.md` |
| Spark returned no rows for an equality on a `uuid` column: it compares Parquet's bounds as signed numbers. | outside readers, a filter on each type | Merged files have no bounds for UUIDs. `4-iceberg-engines.md` |
| Files of wildly varying sizes were never merged: no 48 neighbours reached either the target or eight times the largest, and 515 piled up. | `TestTiersKeepFilesFewAndRewritesRare`, on the pure planner | 48 neighbours are merged whatever their sizes. |
| `turntable verify` took a store that was down for damage to every file, and retried each; one run took over nine minutes. | a benchmark whose cluster stopped under it | A failing store ends the check with an error. `TestAStoreThatIsDownIsNoDamage` |
| A checkpoint that had to fetch its files managed 7,400 writes/s, so a table at 10,000 that fell behind stayed behind. | `BenchmarkPace` | Its window counts one request for each pack, not each file, and 16 files are made at once. |
| A node whose links broke one after another evicted its peers one by one, and wrote alone while two healthy nodes were locked out until the heal. Each step was right by itself: one broken link, then an even split of two. | the independent check, dropping only large packets to one node of three | A node that has won such a dispute resigns in the next, until the loser is back. `bug-one-node-evicts-its-peers-one-by-one.script` |
| Nodes whose commits hung while their heartbeats flowed were back within 2 s of each eviction, and two of them kept a turn from a healthy writer for over 15 s. | simulator, 1 seed in a million | Such a node stays out for 8 s at once. That holds for four of them (500 runs), but not for six, whose stalls add up past 15 s in 77 runs of 500. `bug-hung-nodes-pass-the-turn-around.script` |
| A store that fell behind was sent so many PUTs at once that all timed out, and the cluster wrote nothing: stalls of up to 72 s. | fault runs at 48 nodes, on a machine short of CPU | At most 8 shared packs in flight a node. `TestAStoreThatCannotKeepUpGetsFullerPacks`, `3-stalls.md` |
| In the checker: healthy nodes that refused writes were not counted as a stall, if the retries went to victims. | reading the checker against the runs with two thirds down | A node's refusals are measured too. `2-history-checker.md` |
| One damaged byte in a listing of the watermarks barred a healthy node until it was restarted. | the independent check, on a store that damages answers | A name that would condemn the catalog is first asked for by itself. `TestADamagedListingIsNoVerdict` |
| A holder that alone had lost the store kept its turns. If it also had the cluster's chores, no one checkpointed its tables, so at 65,536 writes every node would refuse them until it was mended. | review | In each epoch another node steps in for a table that gets no checkpoints. A table above about 1,000 writes/s can still be refused for some of the first minute or two. `TestCheckpointsGoOnWhenOnlyTheHolderHasLostTheStore` |
| The same node kept every name in memory without a bound, and nothing was deleted from the store while it had the sweeping. | review | It stops swapping at 8,192 names that it cannot load, so a writer takes the turn; and the sweeping is dealt afresh every 20 epochs. `TestAHolderThatCannotLoadNamesStopsInTheEnd`, `TestTheClustersChoresGoRound` |
| After a power cut, a catalog of five replaces two members at once. A member that restarted just then took its disk for that of a catalog of three, and never started again. | review | The count may be short by a minority that has been removed. `TestADiskFitsItsCatalogWhileMembersAreReplaced`. A learner's seal is now synced too, on reasoning alone: without it, a second cut could count the learner as a voter. |
| A misspelt `--hedge` was accepted, and crashed the node at its first slow upload. | review | The flag is checked. `TestAPackThatIsDueIsNeverEmpty` |
| One node of three was cut off and evicted; the cut then moved to a second before the first was back. The second won the even split of two, and wrote alone while the other two were locked out until the heal. The fix for one node evicting its peers one by one had treated a symptom of this. | the independent check, 2 runs of 3 | Nodes outside the view count each other, and take over if they outnumber its members. `bug-lone-member-locks-the-majority-out.script` |
| Under a flood from 16,000 connections a slow node wrote nothing at all: each step of its heartbeats and renewals waited behind every client, so it lost touch with its peers and the catalog. | real processes: `TestOverloadEvictsNoOne` under the race detector, in all three runs | Clients' bytes are let in a batch at a time, behind all work under way (`internal/node/turnstile.go`). The test is unchanged. |
| A store restarted on an empty directory under running nodes took 641 acknowledged writes, which were lost when the right disk came back. After a first fix it took 13. | the independent check | Nodes watch for a fixed object, and the bundled store refuses their PUTs without it. `TestStoreBackWithAnEmptyDisk`; [more](2-older-catalog-and-restore.md). |
| With one node cut off from the catalog and the link between the other two broken, each of those counted the first as on its side, and they took the view from each other for ever: 13 evictions in 30 s. | review, then a script | A node that says it is stuck counts for no side. `bug-two-nodes-take-the-view-from-each-other.script`. It went on where the counted node looks well (52 evictions in 60 s when both sides have a broken link inside), so a node that took the view in vain now waits two minutes. `bug-two-broken-sides-take-the-view-from-each-other.script` |
| When a holder alone had lost the store, no one made its table's checkpoints for 95 s: the deputy for each epoch could be that same holder. Nothing was lost. | the second independent check, 1 run of 2 | The keeper is never its own deputy. `TestADeputyIsAnyoneButTheKeeper` |
| The only survivor of a cluster was out of the view on an 8 s probation, which a dead member's delayed renewal then restarted. It was back later than the promised 15 s. | simulator, 2 seeds in a second million (694616, 812172) | There is no probation when no member is left. `bug-probation-with-no-one-left.script` |
| When the catalog's leader lost power, swaps that a follower had passed on to it waited out their 2 s timeout, although there was a new leader. | fault runs on separate machines | A call ends when a new leader is found. `TestACallThatALostLeaderTookWithItEndsWhenTheNextIsFound` |
| After that stall, readers of the large versions that followed used up the store's 20,000 file descriptors, and uploads failed: 6.1 s in all. | the same run | At most 256 GETs in flight a node. `TestAFloodOfReadsIsBoundedAndHoldsUpNoWrite` |
| The bundled store let its log grow to twice the live data whatever the disk's size, and copied out of turn only once it was refusing puts. | a long run on separate machines, stopped before the disk filled | It reclaims once garbage exceeds the free space. `6-ten-times.md` |
| Columns named `a` and `A` were both accepted, and DuckDB and Spark take them for one. | review | Names must differ by more than case. |
| A carrier with no writes of its own never noticed that it had lost the store, so every passenger's file waited for it first. A passenger's patience stayed at seconds for half an hour after a slow spell. | review, in virtual time | `TestACarrierWithNoFilesOfItsOwnNoticesThatItHasLostTheStore`, `TestPatienceComesBackDownAfterASlowSpell` |
| On a fragmented heap the memory ceiling made the collector run without end. | review | `4-memory.md` |
| Reads that borrowed the holder's copies no longer failed on a damaged store. Their rows were right. | review, then `TestDamagedBytesAreNeitherServedNorCached` and `TestRotOnTheStoresDiskFailsTheRead` | Only a node that has found the store slow borrows. The tests are unchanged. `4-reading-from-the-holder.md` |
| A pool stopped pooling for as long as its carrier was without the store, and for up to 32 s after a bad carrier had been replaced. No write failed. | real processes: `TestCutPoolingNodesOffFromTheStore`, `TestCutCarrierOffFromTheStoreAndThenItsPeers` | The second of a pool stands in. The tests are unchanged. `3-pooled-uploads.md` |
| `turntable load h/*/*.parquet` skipped a Hive partition whose file had the same name and contents as another's, dropped the partition column, and exited 0. | trying it as a new user would | Partitions become columns and are part of an input's name, and look-alike files of one command are numbered. `TestCommands/Hive_partitions`, `TestCommands/files_that_look_alike`; [more](r2-1-load-identity.md). |
| Three tests could not fail. `TestADeputyIsAnyoneButTheKeeper` had overwritten `TestTheClustersChoresGoRound`, and passed with its own fix reverted. `TestAPackThatIsDueIsNeverEmpty` passed if nothing was ever due. No test noticed a holder that never renewed its ticket. | review, by breaking the code on purpose | The first is restored, beside `TestEachEpochHasOneDeputyWhoIsNotTheKeeper`. The second counts its packs. `02-holder-renews-its-ticket.script` is new. Each fails with its bug planted. |
| One 16 MB value and 32 readers that never read took a node to 6 GiB, and so could long column names. Checkpoints of such values took 4 GiB. | use as a new user would; then real processes | Text is sent in pieces, and large rows wait for shared memory. `TestStalledReadersOfLongValues`, `TestStalledReadersOfLongColumnNames`, `TestCheckpointsOfLongValues`; [more](r2-1-memory-of-rows.md). |
| After columns were added to a table of 690,000 rows, `?limit=1` or a checkpoint made a null for every row of every new column. | use as a new user would | Columns that rows lack are never decoded. `TestManyRowsAndThenManyColumns` |
| A 224-byte Arrow body made 16 million rows, and so did 15 KB of gzipped CSV. Empty rows for a wide table held both decoders, so another client's compressed writes got 429. | use as a new user would; then real processes | A write's rows are limited, and bodies of mostly nulls queue apart. `TestATinyBodyCannotMakeMillionsOfRows`, `TestAFloodOfEmptyRowsIntoAWideTable` |
| Revocation did not reach open requests. A held `POST /v1/tokens` made a new admin token, and revoked followers and readers kept their places. | trying it as a new user would | Tokens are checked again after a body, while a request is open, and in the swap that changes the tokens. `TestRevocationReachesOpenRequests`; [more](r2-1-doors.md). |
| 200 POSTs with no body, or a few large bodies one byte short, gave every other client 429. | the same | A write is admitted only once its body has arrived, and tokens share the room for unfinished ones. `TestUnfinishedRequestsRefuseNoOneElse` |
| With no token, 5,000 connections with 59 KB of unfinished headers each took a node to 2.9 GiB, or 5.1 with shorter lines. | the same | Connections are charged for their bytes until they show a token. The same test, and `TestStrangersWithLargeHeadersPushOutOnlyEachOther` |
| Spark's incremental read skipped every row in an `overwrite` snapshot, which on a busy table was most, and streams stopped at the first. | trying it as a new user would | New rows are an `append`, and compaction a `replace`. `test_an_incremental_read_gets_each_new_row_once`, `TestLoadsAreFreshAndOutliveTheirReaders`; [more](r2-1-iceberg-history.md). |
| An idle table was published again under the same snapshot id with other files, so a resumed stream's place meant other rows. A new stream would have started with only the oldest listed snapshot's new rows. | reading Spark's streaming code | No id comes back, and the oldest snapshot adds every file. `TestAVersionIsAnIDOnlyOnce`, `test_a_new_stream_starts_with_every_row_after_snapshots_were_dropped` |
| DuckDB's time travel to before the oldest snapshot returned no rows, and every engine's showed the last load's rows however old they were. | trying it as a new user would | Such times fall into a snapshot that fails when opened. `test_time_travel_shows_a_moment_close_by_or_fails` |
| ClickHouse could read no table: the metadata lay outside the table's location, and the version column had a field id that the table did not. | trying it as a new user would | Both moved, and ClickHouse is among the readers in CI. `TestEverythingLiesInTheTablesLocation` |
| 8,192 equal strings and then a null were acknowledged, and from then on the table could be neither read nor checkpointed. The decoder refused a page of nulls in a column with a dictionary. | use as a new user would | Such a page needs no indexes. `TestAPageOfNullsInAColumnWithADictionary`, `FuzzAgainstArrowsReader`, `r2-1-model-based-test.md` |
| With the doubles −5, −0 and 0, Spark's `d >= 0` returned nothing, because the upper bound was −0. | use as a new user would | A bound of zero covers both zeros. `TestBoundsAreInIcebergsBinaryForm` |
| Spark lost rows on `<` or `>` over a `uuid` column with repeated values: it skips row groups by their dictionaries, in signed order. | the model-based test's tables, 2 of the first 30 | Those chunks no longer tell readers that the dictionary is complete. `FuzzAgainstArrowsReader` checks it. |
| `turntable read --where` cut a filter at its first `=`, `<` or `>`, even inside a column's name. | the model-based test, 8 of the first 1,000 seeds | The table's longest matching name counts. `TestAFilterMayNameAColumnWithAnOperatorInIt` |
| The holder panicked when one entry made it doubt its copy of a table, such as a checkpoint that had lost, while it took another entry of that table for the same swap. | simulator, in about 1 seed of 4 | The assertion was too strong: asking for a new load leaves the copy true. `bug-a-doubted-change-beside-a-write.script` |
| A holder that had lost the store kept its turn for ever. Since one node uploads for all, nothing told it, and writes that needed the table's archived names waited out their 20 s. | simulator, `10-holder-without-the-store.script` | A slow or failed read of a dedup index has the store probed. `bug-holder-never-learns-that-it-has-lost-the-store.script`, which runs the simulator's copy of that rule. |
| A table went on refusing writes for about a second after the checkpoint that had ended its backlog. | simulator, 3 seeds in 3,000 | The holder says so at once. `20-a-backlog-ends-with-its-checkpoint.script` |
| A table whose writes never had to queue never had its archived names loaded, so the holder kept every name that it had ever seen. | `TestAHolderThatCannotLoadNamesStopsInTheEnd` | The names are also asked for when the table is in a swap. |
| A write landed twice. Its repeat was taken in time, but uploaded 40 epochs later by a peer, whose pack had an open epoch. By then the name had been forgotten. | simulator, seed 30299, 1 in 60,000 | The origin refuses a pack that is more than one epoch newer than the write. `bug-a-slow-upload-outlives-its-name.script` |
| When 20% of messages are lost, or 30% of PUTs fail, the cluster makes about twice the PUTs of its budget, and reports only part of the excess. Every node then uploads, each with an overdraft of its own, and probes the store. | simulator: `budget 20; nodes 7; tables 4; load 100 mixed; wait 2s; lose 20% messages; wait 65s` | **Not fixed.** The drawn storms are too short to fill a minute. |
| Before it shipped, the new upload machine answered a slow or throttling store by uploading from every node, which made the store slower, and it took 8 s to give up on a hung one. | an independent check, in virtual time | `TestThereIsNoCliffAtAnyLatencyOfTheStore`, `TestAStoreThatCannotKeepUpGetsFullerPacks`, `TestAHungStoreFailsWritesWithinFiveSecondsAndIsSoonUsedAgain`; [more](r2-3-uploads.md). |
| One client's 32 stalled readers took every place for reads, and a few stalled on one 15 MB row took all the memory for large rows. Other clients got 429. | left open in [the entry on memory](r2-1-memory-of-rows.md) | A stalled reader is broken off when others wait, and tokens take turns. `TestStalledReadersGiveWay` |
| Every change of holder let all the writes then in flight into a table whose tail was full, because the refusal lapsed with the old holder. A node that had just joined let more in for up to 250 ms. | `TestAStuckTableIsBoundedAndTakesNoOtherDown`, on real processes | A successor takes the refusal over, and a new member is told at once. `20-a-backlog-outlives-its-holder.script` |
| Writes that waited for one table's unreadable dedup index filled their origin's admission limit, so writes to other tables got 429. | reading the code | Once 32 wait, the table's new writes are refused. `TestAnIndexThatCannotBeRepairedHoldsUpOnlyItsOwnTable` |
| A store that throttled was taken for down, so a flood got 503 and took nodes out of service. A store that was only slow caused 429. | `turntable bench --store-max-mib` | `TestAFloodOfAThrottledStoreGets429AndThenEnds`, `TestWaitingForASlowStoreIsNoOverload`; [more](r2-4-overload.md). |
| `turntable load` reported 0 rows and exited 0 for a JSON array on one line, a CSV file whose lines end in a bare carriage return, or one with a stray quote in its header. All of the file was taken for a header, which no node ever saw. | an independent check | An input without rows must have a header that fits the table. `TestCommands/a_file_that_is_all_header` |
| `turntable load` changed values and exited 0. The last Parquet file's `float` won over an earlier `double`, bytes went into a string column as base64 and text into a binary column as if it were that, and 9007199254740993 beside 1.5 was inferred as a double. Under the one-column header `"city, state"`, leading nulls were dropped. | the same | Types are widened or the load stops, and the header is parsed. `TestCommands/a_load_keeps_every_value` |
| In a table of 1,000 columns, three small gzipped writes of mostly empty rows and 32 stalled readers took a node to 3.2 GiB. 1,039 writes of 14 KB, each with two long values, took it to 1.6 GiB with no reader. Files were cut by stored bytes, so their footers had no bound, and each reader parsed its own uncounted. | the same, on real processes | Checkpoints, compactions and Iceberg's copies go by weights that count the footer, and large footers wait for shared memory. `TestLargeFooters`, `TestNoFileGetsAHugeFooter`, `TestLongValuesInAWideTableAreCopiedIntoManyFiles` |
| Cutting those files smaller was not enough: several were then made at once, and nothing counted what a merge of 1,000 columns holds throughout. One Iceberg load took 1,160 MiB. | the same check, repeated on the fix | Such merges wait for memory that they share, so they take longer. A checkpoint takes only four, one after another: with 30 it failed after about 90 s, which at 8 s epochs is more than its lead. `TestFewMergesOfAWideTableRunAtOnce`, `TestNoFileGetsAHugeFooter` |
| The rewrite of the write path dropped `TestTheClustersChoresGoRound` a second time. | the same | It is ported to `internal/maintain`, and fails if the cluster's jobs stay with one member. |
| Ten clients with bodies of 4 and 16 MiB took both nodes of a cluster past 1 GiB, to 1,109 and 1,254 MiB. With 16 cores or more, checkpoints merged 128 MiB at once, and a merge takes about five times its input. | an independent check, on real processes | They merge 48 MiB at once on any machine, and the same load peaked at 839 and 872 MiB. That has a price, and little margin. One node that was sent 140 MiB a second for 20 s peaked at 965 MiB where it had taken 1,643, but its tails grew to about 200 versions where they had stayed near 30. Merging 80 MiB at once kept up, and took over 1 GiB even with a ceiling on the heap. `TestMoreCoresDoNotMakeCheckpointsTakeMoreMemory` |
| With 600 tables of 990 long-named columns, a few writes to 40 narrow ones took each node to 520 MiB. The schema cache read every table's root in one request, and so did a listing of Iceberg tables, while maintenance held every schema in each epoch. | the same | Roots are read in pages until the cache is full, the listing reads only names, and heads come without columns: 224 MiB. `TestTheSchemaCacheReadsNoMoreThanItKeeps`, `TestAllTablesCanBeSeenWithoutAllTheirColumns`. **Not fixed:** the schema is still part of the root, so each poll reads it and each checkpoint writes it. The catalog took 1.3 GiB. |
| A drained node left the cluster and then never exited. It waited for a checkpoint whose commit had no answer yet, after it had stopped the ticks that would have ended it. | the same, in two of three storms of restarts with short epochs | Every attempt ends with the service, as unknown. `TestAChangeEndsWhenTheServiceDoes` |
| With 4 million mostly empty rows of 1,000 columns in the tail, Iceberg loads ran out of their minute. While a client kept retrying, the table's own checkpoint failed too, at 8 s epochs on a busy machine. Probably it queued behind the loads' copies for longer than its lead. | an independent check, on real processes | [Fixed in round 3](r3-6-lineage.md#a-load-of-sparse-rows): the copies are made once, and not for each retry. |
| With a catalog that was never prompt for 4 s, a holder cut off from it was never evicted. | an independent check | Trouble is judged against the judge's own successes, however slow. `23-sluggish-catalog-holder-cut-off`, `23-stuttering-catalog-holder-cut-off` |
| Nodes whose swaps hung took the turn one after another. | an independent check | Trial swaps. `23-half-the-nodes-hang-on-swaps` |
| When swaps were slow, a steady stream of checkpoints and new columns kept a table's writes waiting for over 15 s. | simulator, seed 25120, once it drew slow catalogs | Writes go first after each change. `bug-changes-starve-a-tables-writes` |
| After a bad batch, Java's Kafka producer stalled for 20 s, behind a batch that it had sent ahead of the renumbered ones. | the real producer, in `test/kafka` | Such a batch is refused at once. `TestABadBatchAmongFiveFailsAloneAndTheLaterOnesLandOnceRenumbered` |
| With a slow catalog, deletes waited for over 15 s, since a table got one version in each swap. | simulator, seeds 63 and 107 with deletes, before they were released | A swap takes up to 32 of a table's removals, and then its writes. `TestSeedsWithDeletes` |
| Erasure missed a deadline of 120 short epochs, because an epoch lasted at least as long as the wait for a heartbeat. | a test of retention that took three times as long as it should | Under a tight deadline nodes ask for the epoch. `TestErasureLeavesNoValueAnywhere`, which now goes by the clock |
| A holder that was short of CPU, and answered its pings in 240 ms, was evicted for having lost the catalog. Slow pongs earned a peer more time for its pongs, but none for its heartbeats, which queue for a CPU several times. | an independent check, by reading the code after floods had evicted a node for that reason | Its heartbeats get 500 ms and three times its slowest recent pong. `16-a-holder-short-of-cpu-stays`. That this caused the eviction in the flood is likely, but not shown. |
| Nothing bounded a node's connections. Strangers who opened more than its limit on open files, and left them idle, kept every new client out for up to five minutes, and left it no descriptor with which to dial the store. | an independent check, on real processes | Clients get at most 32,768, and the node keeps descriptors for itself. The longest unused make room. Refusing at once would have let idle strangers keep everyone out, and closing the oldest would break followers. `TestTheConnectionThatIsUnusedLongestMakesRoom`, `idle-connections` |
| A write that was refused below net/http, and whose body never came, held its connection for five minutes and not 30 s. | an independent check, by reading the code | `TestARefusedBodyThatNeverComesGetsNoLongerThanAnyOther` |
| A Kafka producer that followed its table to a new name lost an acknowledged record. It numbers each topic from 0, but its stream in the table was the same, so its first batches were taken for repeats, or refused as invalid if their values differed. `t` and `default.t` collided too. | an independent check, with librdkafka | A stream's name includes the topic as the producer spells it. `TestTopicsThatLeadIntoOneTableAreNumberedApart` |
| A `long` column took `1.2345678901234568e+18`, which is how Python prints the double 1234567890123456768, and stored 1234567890123456800. | the same check | If an exponent supplies the last digits, a double must hold that very number. `TestValues` |
| One depot's token took a node from 50 to 635 MiB with 100 Kafka connections, each sending requests of 8,192 empty batches and reading no answers. Each connection was bounded, but not their sum. Streams whose batches were under way when the node's bound was reached also stayed for as long as their connection was idle. | the same check | What a connection holds beyond an ordinary producer's needs comes out of one budget of 64 MiB, in which the token that holds most gives way. `TestManyConnectionsOfOneTokenHoldBoundedMemory` |
| With a bound on tails of under 32, one swap's deletes could overfill an empty tail. | simulator, seed 3827 with deletes and alterations | They count the room that is left. |
| When PUTs other than packs come near `--put-budget` or exceed it, an overrun is reported late. The simulator saw one request more than the budget and the reports allow. | simulator, seed 3261 with deletes, and 1926 with alterations too | **Not fixed.** A node hands its debt to the uploader twice a second, and only that reports. A wider margin did not help, and handing large debts over at once made another seed fail. Since `2865693` an exhausted overdraft is reported, and 10,000 seeds pass. |
| With a catalog that takes 573 ms, and its holder cut off, a drop waited for over 15 s. Many of the group's swaps were refused for names that renames had lost. | simulator, seed 1582 with deletes and alterations | **Not fixed.** A swap takes one change of a name, and each that is refused costs a whole swap. Since `2430967` 10,000 seeds pass, but that is still so. |
| PyIceberg matched nulls to `c < 1.8e308` in files from before `c` was widened from a `float`. | the engines' model-based test, seed 3 | It is [PyIceberg's own](r3-1-values.md#pyiceberg-and-widened-columns), on a table that it wrote itself too. The test at first added `IS NOT NULL`, which was weaker, and has been replaced. |
| After a table was dropped, made again and then brought back, a Kafka producer's batches waited until they timed out. The old table remembered the stream, and waited for the batches that had gone to the other table. | the same check, with librdkafka | A connection that sees its topic lead to another table lets the next batch skip the gap, on the same evidence that lets a stream resume. `TestAProducerGoesOnInATableThatGetsItsNameBack`. **Not fixed** if the connection is lost as well. |
| Nothing bounded the Kafka connections that had signed in, so one depot could take all of a node's file descriptors. | the same check, by reading | They are bounded, and the token with most makes room. `TestATokenWithManyConnectionsMakesRoomForOthers`. Each door has its own bound, so under a low limit on open files, floods of both at once can still exceed it. |
| One token's flood of 230 KB writes filled a node's room for bodies, and other tokens got 429. | a test on real processes | Spare room for tokens that hold little. `TestOneTokensFloodGetsThe429s` |
| Strangers' unfinished headers took a node past 1 GiB again, once clients were read on every core. | `TestUnfinishedRequestsRefuseNoOneElse` | An evicted connection counts until its goroutine has let go. |
| A repeat of a numbered write got 410 instead of "duplicate" once retention had trimmed its version and one of its columns had been dropped. The answer's count of rows was looked up in the history. | the same check, by reading | It is a duplicate with 0 rows. `TestARepeatIsADuplicateAfterItsVersionAndAColumnAreGone` |
| A heartbeat's result waited for the write path's locks while it held the membership machine's, and so held up pings. | an independent check, by reading the code | Only a new epoch takes those locks. `TestAHeartbeatWithNoNewEpochDoesNotWaitForTheMachines` |
| A flood of 4,500 clients got a node evicted for silence, on a machine with three times as much work as cores. It joined again within a second, and nothing was lost. | the independent check's `flood` | **Not fixed.** See [what is known](r2-4-overload.md#not-solved). |
| When all nodes lost the store, a write that was under way got its 503 only after 6.2 s, and one sent just before after 7 s. New writes and `/readyz` were refused within the 5 s. | the independent check's `storeless-roles`, in one run of two, and again in the last run, at `a8678ce` (6.1 s) | **Not fixed,** and the scenario still demands 5 s. The last run had a load average of 29 on 32 cores, and the refusals name the PUT that timed out, so a starved machine is not the cause. Such a write waits for its PUTs to time out. A node that has lost the store could abandon its waiting writes instead. |
| One client's 1 MB bodies on a slow link to the store got most other writes refused. | an independent check | Large writes go in [packs of their own](r3-2-uploads.md). `TestLargeWritesOnASlowLinkAtMostDoubleTheWaitOfSmallOnes`, and on real processes `TestLargeWritesOnASlowLinkGetNoSmallOneRefused` |
| A lost message took a part of the PUT budget's debt with it, so the budget was exceeded without a report. | by reading, and then the simulator | Nodes send their totals. `18-budget-holds-while-messages-are-lost` |
| Reading a data file with a large footer panicked, because the empty part that follows its groups was asked for its last row. | `TestLargeFooters` | An empty part does not move the read's position. |
| When deletes and writes together needed more than `--put-budget`, two or three uploaders each ran up an overdraft, and the excess was reported too low. | 10,000 seeds of the simulator with deletes: 1926, 3261, 4888 and six more | A node that exhausts its overdraft reports that too. Several overdrafts of which none is exhausted would still go unreported. |
| On a catalog that took about 500 ms, a table's changes took turns with its writes, and one waited for more than 15 s. | the same: seeds 432, 1582 and 5706 with alterations | A swap holds a table's writes and then one change. Changes of one table still land one to a swap. |
| A wrong password for the catalog was retried for 4 s, and could then be reported as a timeout. | `TestOwnEtcdWithAPassword`, on a busy machine | It is not retried. |

## Round 3

| bug | layer that found it | fix |
| --- | --- | --- |
| The error of a diverted item of a JSON array quoted the good rows after it, whose values so outlived their erasure. A refused array had no example on the status page. | an independent check with messy data | A bad item is read again alone. `TestABadItemOfAnArrayIsQuotedWithoutItsNeighbours` |
| One node whose clock ran ahead deleted every token that it took for expired, and did not revoke such a token when asked. | the same check, by reading | Deleting goes by the slowest member's clock, and revoking by none. `TestAClockThatRunsAheadDestroysNoTokenAndStillRevokes`, `TestTheSlowestClockNeedsAPeersAnswer` |
| With `divert=True`, the Python client stored a frame's JSON text as a JSON string. Half a surrogate pair in one dict failed all of them. | the same check | Such a frame is refused, and the half is sent as an escape. `test_divert_changes_no_json_value_and_keeps_half_a_surrogate_pair` |
| An interrupted load of Parquet could not be finished once a rescued date, time or decimal had been given its column. | the same check | Its bytes no longer change with that. They still do if a `float` or a decimal is widened, and the error says so. `testLoadAfterARescuedFieldGetsItsColumn` |
| `load` left out a GeoJSON collection's own members, such as its `crs`, without a word. | the same check | It names them. `testLoadOfNestedEvents` |
| With `--bad-rows divert`, one line that was not UTF-8 stopped the load of a CSV file into a new table, and a line with too few fields made a number column a string. | the same check | `TestRowsThatWillBeDivertedSayNothingOfTheColumns` |
| Rows that set the rescue column had their values in their reason, so each took a line of its own on the status page. | the same check | `TestRowsThatSetTheRescueColumnAreBadForOneReason` |
| After a column was renamed, writes under its old name were refused, or with `unknown=ignore` lost its values without a word. | a trial with real data | Writes may go on using earlier names. `TestRescueAndEarlierNames`, `TestEveryReadAgreesWithTheModel` |
| `load`, and the Python client's large frames, failed with a token that is bound to a producer. | a trial as a new user | `Turntable-Series`, and `OPTIONS` for the columns. `TestCommands/a_depot's_token`, `test_a_depots_token` |
| A node's default peer port was the first Kafka port of `up`. | a trial as a new user | It takes the ports of `up`'s next node. `TestANodeWithDefaultPortsJoinsUp` |
| The status page was green with half the nodes dead, and gave a table no size until its first checkpoint. | a trial as a new user | `TestWhoIsMissing`, `TestWatchingBadRowsAndHalfTheNodesGo` |
| The Python client raised `TypeError` for NumPy's numbers, `pd.NA` and a `timedelta`, and sent `NaT` as a text. | a trial as a new user | `test_values_of_numpy_and_pandas_in_dicts`, `test_a_timedelta_is_a_duration` |
| A stream's writes that waited for an earlier one counted as a queue, so admission refused the write that they waited for, and the stream crawled. | the simulator, once it ran admission: `18-budget-holds-while-messages-are-lost` | They do not count. |
| The bundled store synced a large object once, at its end, and writes waited behind that: up to 410 ms for 1 GiB. | measuring depots beside a large insert | It syncs every 8 MiB. `TestALargeObjectIsSyncedAsItGrows` |
| A checkpoint of one very large version took the node's whole budget, so no other table's checkpoint could run. | review | It takes half at most. `TestAVeryLargeVersionLeavesRoomForOtherTablesCheckpoints` |
| The scratch object that tells new pack stores apart could be read as a pack of a later revision, so a second starting node refused the catalog. | real processes: `TestPackStoresEmptiedOneAfterAnother` | It is named for position zero. Every test in `store/packs` that starts stores checks that. |
| Wrong bytes in one pack store's copy failed reads and `verify`, since every retry asked the same store. | an independent check | The reader's checksum goes with the request, and a copy that fails it is passed over. `TestAPackThatIsDamagedInOneStoreIsReadFromAnother` |
| `pack-stores replace` took away the only copy of packs if another store had come back old unnoticed. | an independent check | It looks for every tail's packs in the two that stay. `TestAStoreIsNotReplacedWhileAnotherHasComeBackOldUnnoticed` |
| A move back to the main store that was cut short could not be run again, and left behind the writes of a node that had woken meanwhile. | an independent check | One copy, and then one conditional transaction. `TestAMoveThatIsCutShortLosesNothingOfANodeThatWokeMeanwhile` |
| A move back did without a store whose listing failed, and so without the packs that only it had. | an independent check | All three must be listed. `TestAMoveBackLeavesNoPackInAStoreThatCannotBeListed` |
| A move before the first node had started marked the stores as those of a cluster without an id. | an independent check | It is refused. `TestPacksAreNotMovedBeforeThereIsACluster` |
| No node could start while one pack store took 10 s over its listing. | an independent check | The stores are listed at once, and only each request has a time limit. `TestANodeStartsAlthoughOnePackStoreNeverEndsItsListing` |
| A pack store that kept coming back, or was empty and took no PUTs, blocked its own replacement. Every node noted the second kind in the catalog every second. | an independent check | `TestAStoreThatLacksPacksCanItselfBeReplacedUnlessItIsAReplacement`, `TestAStoreThatIsEmptyAndTakesNothingCanBeReplaced` |
| A pack store's return was not noted if the cluster's jobs had no owner in that second. | an independent check | Nodes remember it for 15 s. `TestAReturnIsNotedByANodeThatGetsTheJobsJustAfter` |
| `delete --where` read `<>`, `=>` and quotes as part of the value, and deleted rows that were meant to stay. So did `and`, `null` and an empty value. | an independent check | A filter is read as in SQL or refused, and the prompt shows it. `TestAFilterIsReadAsSQLWouldOrRefused`, `TestTheCommandDeletesWhatSQLWould` |
| A repeated delete emptied the table that had taken the name, and the command could count one table and delete from another. A retried retention rule could land on that table too. | an independent check; the rule by reading | Deletes obey `Turntable-Generation`, and the clients send it. `test/removal/generation_test.go`, `test_a_retry_spares_the_table_that_took_the_name` |
| A restore turned a lifted retention rule back on, and undid changes to columns, without a word. | an independent check | Rules are off until confirmed, and lost changes are named. `TestARestoreLeavesRetentionOffAndNamesWhatItUndoes`, `TestARuleThatARestoreTurnedOffStaysOff` |
| A restore left tables out without a word. | an independent check | Each is named. `TestARestoreNamesTheTablesThatItLeavesOut` |
| A lost lookup index, or run of the dedup index, cost a restore its table or failed it. | an independent check; the run by reading | Nodes rebuild them afterwards. `TestARestoreDoesWithoutALookupIndexButNamesATableWithoutItsData`, `TestARestoreOutlivesALostRunOfTheDedupIndex` |
| A restore did not mention a lost drop if its own checkpoint took that version's number. | reading the code | `TestTheRestoresOwnVersionHidesNoLostDrop` |
| A refused `finish-upgrade` left a note by which a restore raised the format silently. | an independent check | A proposal is told from a rise, and a restore says when it raises the format. `TestOnlyARiseThatMayHaveHappenedCounts`, `TestRollingUpgradeUnderLoad` |
| In `outages`, a paused store or catalog died of SIGHUP when the launching shell exited. | [an experiment](r3-1-outages.md) | The check was at fault. It restarts parts in process groups of their own. |
| Erased values stayed in plain text in the bundled store's log, past the deadline. | an independent check, by searching the disk | Dead blocks are overwritten. `TestErasedValuesLeaveTheDisk`, `TestDeadObjectsAreOverwrittenAndNoOthers` |
| The parts of an abandoned upload stayed in the bundled store until another upload began a day later. | reading the code | They go after 30 idle minutes. `TestAnAbandonedUploadGoesAlthoughNoOtherBegins` |
| A dropped column's values stayed for ever in final files and lookup indexes. | an independent check | A drop starts a round of erasure. `TestADroppedColumnLeavesFinalFilesAndTheirIndexes` |
| A rewrite, compaction or checkpoint that took over 11 epochs was refused and repeated for ever, so at short epochs erasing 248 MiB never finished. | an independent check | Objects are named as far ahead as the last attempt needed. `TestMaintenanceGetsOnHoweverLongAFileTakes` |
| At short epochs a dropped table stayed far past the deadline, because its time was counted as if no epoch were late. | an independent check | `TestADroppedTableGoesInTimeAlthoughEpochsRunLate` |
| DuckDB's time travel to before a delete that emptied the table returned no rows and no error, since the table was published without a snapshot. | an independent check | An emptied table has a snapshot, and the time before the first snapshot of a table that has lost rows is a gap. `test_time_travel_to_before_a_table_was_emptied_fails_if_no_snapshot_has_its_rows` |
| Spark's changelog scan over a delete of whole files showed no deleted row, and inserted the remaining rows a second time. | a test of a suspicion | Every `delete` snapshot lists a manifest of deletes, if need be an empty one, at which the scan fails. `test_a_changelog_has_the_appends_and_fails_at_a_delete` |
| A column named `_pos`, or one of 13 other names, made the table or its changelog unreadable for Spark or PyIceberg. | an independent check; then 34 names tried on four engines | They are refused when a column is created, added, renamed or inferred. `TestReservedColumnNames` |
| A pandas time of 00:30 in Berlin landed in a `timestamp` column as 22:30. So did the same frame saved as Parquet, and such a time in a column of objects whose first had no zone. | an independent check; then by reading | All are refused, as the same time in text always was. `TestArrowTypesConvertOnlyWithoutLoss`, `TestAZoneInParquetIsNotDropped`, `test_times_of_several_zones_in_one_column` |
| `load` made `12345678901234567.89` a double, from CSV and NDJSON. It also rounded text that came with a Parquet file's floats, and numbers after the first 2 MiB of a pipe. | an independent check; then by reading | A column is a double only if each number reads back the same, and else a decimal or a string, or `load` stops. `TestInference`, `testLoadKeepsEveryValue` |
| `load` said that a table had a file's rows already, after they had been deleted. | an independent check | It says only that the file was loaded before. `testLoadKeepsEveryValue` |
| Deleting one of two depots whose batches alternate evicted a node, failed other tables' writes, and left lookups over 100 times slower. Checking a set of row ids was quadratic. | an independent check | A release of roaring whose check is linear. `TestDeletingOneOfTwoAlternatingDepotsDisturbsNoOne`, `TestCloseRunsCostNoMoreThanDistantOnes` |
| A ping waited while the same peer's other messages were encoded, decoded and handled. | the same | [It no longer does](r3-1-row-sets-and-pings.md), though in a flood it still waits to be scheduled. `TestProbesPassHandlersThatHangAndWhatWaitsForThoseIsBounded`, `TestProbesPassAMessageThatIsBeingEncoded` |
| Reads of a table with half of its 180 million rows deleted took a node to 1.8 GiB. | an independent check | Readers share the deleted ids, and list a row group's a page at a time. `TestReadersShareTheIDsOfDeletedRows` |
| Creating and dropping a wide table in a loop filled the catalog, and so did renaming one of its columns. All writes then failed with "cannot reach the catalog", even after a restart. | an independent check; the renames by reproducing it | [Growth is refused early, and nodes clear etcd's alarm.](r3-1-full-catalog.md) `TestCreatingAndDroppingCannotFillTheCatalog`, `TestChangingColumnsCannotFillTheCatalog`, `TestAFullCatalogIsNamedAndRecoversByItself`, `TestAFullCatalogRecoversAfterARestart` |
| Every checkpoint and every drop wrote the table's columns to the catalog again, up to 273 KB. | an independent check | A root has a second key without the columns. `TestACheckpointOrADropDoesNotWriteTheColumns` |
| A build with two groups joined a cluster with four, and stalled writes for 16 s. | an independent check | The catalog stores the number. `TestANodeWithAnotherNumberOfGroupsIsRefused` |
| Listing the tables held the columns of all dropped tables in memory: 850 MB for 1,972 wide ones. | measuring the fix for a full catalog | A listing keeps only the columns that it shows. `TestEveryReadPutsARootTogetherRightly` |
| One bad record failed its whole Kafka batch. Producers then lost the good records with it, doubled others, or failed every later send, and no node logged anything. | an independent check with real producers | The record is [kept as a reject](r3-1-rejects.md), counted and logged. `TestBadRecordsAreKeptOnceAndFailNoBatch` |
| A Kafka batch that had landed but was never answered landed again in the next table of that name. | by reading | The catalog notes a name's former tables, and the door asks them. `TestARepeatDoesNotLandInTheNextTableOfThatName` |
| A Kafka batch that was repeated over 15 minutes late landed again if its timestamps were new, or if retention had trimmed its version. | by reading | The dedup index [never forgets a stream](r3-1-kafka-repeats.md). `TestAVeryLateRepeatIsRecognizedWhateverItsTimestamps`, `TestARepeatIsRecognizedAfterItsVersionWasTrimmed` |
| Once librdkafka's producer epoch had wrapped around, all its batches were refused. | an independent check | Epochs are compared the shorter way round, and a batch whose epoch seems over is asked for again. `TestAProducerGoesOnWhereverItsEpochHasGotTo` |
| kafka-go could not write with an `append` token, since listing all topics needed `read`. | an independent check with real producers | A token is shown the tables that it may append to. `TestATokenIsShownTheTopicsThatItMayWriteTo`, and kafka-go in `make test-kafka` |
| librdkafka doubles records when others time out or are too large while an answer is lost. | the same check | **Not ours to fix:** it [does so with Kafka too](r3-1-kafka-repeats.md). The Kafka page names the settings that avoid it. |
| A holder whose GETs failed while its PUTs worked kept its turn, because a PUT cleared it of suspicion. | an independent check | Reads and writes are [watched apart](r3-2-one-machine.md#the-store). `bug-a-holder-whose-reads-fail-keeps-its-turn`, `TestAWorkingDirectionDoesNotExcuseTheOther`, and on real processes `TestWritesGoOnWhenTheHolderCanWriteToTheStoreButNotReadIt` |
| A refused rename took its whole swap with it, so renames in a loop stopped the group's other tables. | an independent check | It has a swap of its own, and never two in a row. `TestRefusedRenamesCostOtherWritesAtMostEveryOtherSwap`, and on real processes `TestRefusedRenamesHoldUpNoOtherTable` |
| When all nodes lost the store, a write that was under way got its 503 after 6 to 7 s. | the independent check's `storeless-roles` | A node that has lost the store gives up its uploads. `24-a-write-is-refused-in-time-when-all-lose-the-store` |
| One client's 1 MB bodies on a slow link to the store got most other writes refused. | an independent check | Large writes go in [packs of their own](r3-2-uploads.md). `TestLargeWritesOnASlowLinkAtMostDoubleTheWaitOfSmallOnes`, and on real processes `TestLargeWritesOnASlowLinkGetNoSmallOneRefused` |
| A lost message took a part of the PUT budget's debt with it, so the budget was exceeded without a report. | by reading, and then the simulator | Nodes send their totals. `18-budget-holds-while-messages-are-lost` |
| A Kafka batch landed twice. Its answer was late, so it was refused, while the next was acknowledged and the one after that failed. The producer then renumbered it. The same gap could make a producer repeat five batches for ever. | the simulator's Kafka producers, seeds 275, 351 and 25 | No batch is acknowledged after a refused one. `TestSeedsWithKafkaProducers` |
| In classic turns on a slow catalog a write waited over 15 s, with no fault at all. | simulator, seeds 1903, 2875 and 3262, which had been left out | A write that has waited 2.5 s is given to the nodes ahead in the line. The seeds are back. |
| A write that waited for its own table, or a change behind other changes, was answered only after 20 s. | simulator, whose limit for them had been raised to 35 s | They are answered after 10 s, and the limit is 15 s again. |
| After a restore that lost some of a Kafka producer's batches, its next batch waited for them for ever. This came with remembering streams for ever. | an independent check, by reading | The lost versions count as a former table of every name. `TestAProducerGoesOnAfterARestoreThatLostSomeOfItsBatches` |
| A Kafka producer whose id was 10 epochs old had its first batch refused on every connection. One that reconnects after an error never got further. | `TestRowsAndRejectsStayRightThroughErasureFaultsAnUndropAndARestore` | A batch that follows the stream's end lands at once. `TestAnOldProducerThatReconnectsAfterEveryErrorGoesOn`. After a restore, or once the table's name has passed on, such a producer must still repeat a batch on the same connection. |
| `turntable retain` set its rule on a table that took the name while the prompt waited. | an independent check, by reading | It describes the table first. `TestTheCommandSetsRetentionOnlyOnTheTableThatItAskedAbout` |
| `delete --where depot!=Origin` compared with the text, although the table has a column `origin`. | the same | It is refused. `TestAFilterIsReadAsSQLWouldOrRefused` |
| A token could be named `first`, so its rejects were put down to the operator's token. | an independent check | The name is refused. `TestNoTokenCanTakeTheNameOfTheFirst` |
| After a producer's epoch had gone half way round, a copy of an old batch seemed new and landed again, and a former table's epoch refused a good batch. | the model, `stream.pml` | Only the next epoch counts as new. `TestALateCopyIsNotTakenForANewEpoch`, and the simulator's producers now skip epochs. |
| A client whose writes were blocked, behind a Kafka gap or a slow dedup index, got other depots refused, since admission blamed whoever sent most. | an independent check | [Tokens and tables are charged for what they hold.](r3-2-account.md) `TestKafkaBatchesWhosePredecessorNeverComes`, `TestOldKeysReplayedToATableWhoseGetsAreSlow` |
| Polling the Iceberg endpoint spent five times the budget of PUTs. | an independent check | Loads wait for a quarter of it. `TestPollingTheIcebergEndpointUnderABudget` |
| One client's scans or deletes made others' writes 20 times slower, and its listings of wide tables evicted a node. | `test/neighbours` | They yield the CPU, and take turns at the catalog. `TestHeavyScans`, `TestManyDeletes`, `TestListingWideTables` |
| A holder or an uploader whose packets were late kept its role for ever. | an independent check | It [finds itself slow](r3-2-slow-and-hung.md), and its peers take over. `TestASlowNodeLosesItsRoles`, `TestAnUploaderThatIsALittleFarAwayIsLeft` |
| A backlog in the write service held up a node's pings and heartbeats, and could hold up its pongs. | timing each step in a flood | They wait for it no more. `TestTicksGoOnWhileTheWriteServiceIsBacklogged` |
| A node that was short of CPU could be evicted, or refuse writes for want of the catalog. | an independent check's flood | It reports how late its ticks are, and gets more time. `16-a-starved-node-stays`, `16-a-starved-cluster-stays` |
| With many nodes hanging on a slow catalog, their evictions and returns had one swap after another refused, and classic turns took over 15 s. | simulator, seeds 1903 and 3262 | They are evicted together, and space their joins. `TestStuckPeers/together`, `TestJoining/hung-nodes-take-turns` |
| Each door had its own bound on connections, and together they allowed more than the node had descriptors. Kafka's handshakes were not paced. | review | One bound and one queue for both. `TestOneTokenTakesEveryConnectionOfBothDoors` |
| Under a flood of clients that gave up after a second, nodes worked only for clients that had gone, and did not recover when it ended. | `bench --flood --impatience 1s` | Such a request is dropped, and counts as a long wait. `TestAClientThatGaveUpWhileItQueuedIsNotServedAndCountsAsALongWait` |
| In classic turns a repeat that needed a lookup or a check was answered only in a later turn. With 24 nodes and a catalog 490 ms away it waited over 15 s. | an independent check, with a new script | Answering takes no turn. `bug-a-repeat-waits-for-a-second-classic-turn`, `TestARepeatIsAnsweredWithoutTheTurn` |
| Every swap of a table had all its parked writes judged again, on the goroutine that serves all tables. | an independent check, by reading | Only a tick does. `TestASwapCostsNoMoreBesideParkedWrites` |
| Lookups that a cache answered counted as reads of the store, so a holder that had lost its reads could stay fit and ready. | the same | Only a probe ends the doubt that a probe began. `TestAReadSparesAProbeButDoesNotAnswerOne` |
| A table that was erased before a node had loaded its archived names could never be judged there. In classic turns that node kept the group's turn meanwhile. | the simulator, once another rule had been deleted | An erased table needs no names. `TestATableThatIsErasedBeforeItsNamesAreLoadedHoldsUpNothing` |
| A load that timed out, and that no waiting write needed again, kept its node looking stuck. It was evicted seconds after the fault had ended. | the simulator, seed 9376 with deletes | The clock stops unless the load is sent again. `TestALoadThatIsNotSentAgainIsNotTimed` |
| A new holder that could not load a table went on announcing its predecessor's backlog for ever, so writes got 429 for a false reason. | the simulator, seed 497 with deletes and alterations | `TestAHolderDoesNotVouchForABacklogThatItCannotSee` |
| The cache of the dedup index's summaries grew with a node's cores, to 1 GiB, and one client could fill it. | an independent check, by reading | It is 256 MiB again. `TestTheCacheOfSummariesLeavesMostOfANodesMemoryFree` |
| Files of a few long values took small workspaces and returned them to the pool of large ones, where they piled up: 243 MiB after 30 files. | the same | A workspace goes back only to its own pool. `TestWorkspacesThatNoFileWillTakeAreNotKept` |
| Stalled followers beside a full cache of summaries took a node to 1,039 MiB, a quarter of it garbage. | `TestStalledFollowers`, with ballast for the cache | A large heap gets less room for garbage. `TestGarbageDoesNotTakeAFullNodePastOneGiB` |
| On a machine with four times as much work as cores, a node that was 40 ms late kept its roles, and one 60 ms late kept them for 7 s. The allowance for a lack of CPU, and the peers' longer round trips, hid the delay. A node that was late for 1.8 s in every 2.5 s was never slow either. | the independent check's `slow-roles`, in one run of four | [A finer comparison](r3-2-slow-and-hung.md#a-slow-node-on-a-busy-machine): `TestSlowness`, `TestASlowNodeLosesItsRolesThoughAllAreShortOfCPU`. |
| On three cores with 24 busy loops, a slow uploader was left in time, but two other nodes each delegated about half of their uploads. | `slow-roles`, in one run | [The check was wrong](2-changed-tests.md#what-was-still-weaker-after-that). A first write to the fourth group gave the new uploader a turn, and it rightly passed the uploads on. |
| An HTTP/1.0 read that was cut off by a shutdown or a kill ended with an orderly close, and so looked whole. | an independent check | The socket is set to reset until the answer is whole. `TestAnAnswerThatEndsByClosingIsResetUnlessItIsWhole` |
| A follower that had sent a body, or any byte after its request, outlived its client. A request also outlived a connection that the node had closed. | an independent check | `TestAFollowerEndsWithItsConnectionWhateverElseItSent`, `TestARequestEndsWhenTheNodeClosesItsConnection` |
| A stranger who asked for `/metrics` on 3,000 connections cost a node its quorum, and depots got 503. | an independent check | Such answers take turns, and so does each pipelined request. `TestAStrangerAsksForMetricsOverAndOver`, `TestARequestThatHasBeenReadAlreadyWaitsItsTurnToo` |
| Long headers on waiting reads took a node to 1,246 MiB, and Iceberg loads to 1,448. Answers that were never read had no bound. | an independent check | `TestLongHeadersOnRequestsThatWait`, `TestIcebergLoadsThatAreNeverRead`, `TestAnswersThatAreNotReadPushOutOnlyTheirOwnTokens` |
| A token that flooded one table took all the spare room through its other tables, so depots and readers got 429. | an independent check | `TestTheSmallTablesOfALargeTokenLeaveRoomForOtherTokens`, `TestAWaiterThatFitsPassesThoseThatDoNot` |
| Looking up unknown tables counted as the node's own work, so Kafka's Metadata could flood the catalog, and depots got 429. | an independent check | `TestLookingUpATableIsChargedToWhoeverNamedIt`, `TestACallerThatHasGivenUpStartsNoRead` |
| A node compared its round trips only with its neighbours' in the ring, and needed most to be quicker. Nodes that were slow together kept their roles, or flapped. | an independent check, in the simulator | A sample from all round the ring, of which a third is enough. `TestManySlowNodesLoseTheirRoles` |
| A peer that reported an absurd lag could never be evicted while writes waited for it, and absurd round trips made others call themselves slow. | an independent check, by reading | A peer's figures are bounded. `absurd-lag` and `absurd-round-trips` in `member`'s `rules_test.go` |
| Reading all tables' schemas took etcd quadratic time, because it counts a whole range for each page. | by reading, after the benchmark with 10,000 tables | Each page asks for a range of 64 ids. See [the figures](r3-2-stalls.md#ten-thousand-tables). |
| Two nodes that each thought they were last in a line corrected each other's list of backlogged tables, to everyone, and the messages multiplied without end. | the simulator, seed 3244 with deletes, which ran out of memory | Such a message causes no other. `TestWordOfABacklogIsNotAnswered` |
| Two of the hottest tables could draw one owner, which fell behind with both until they were refused. | 30× on separate machines | Owners announce their hot tables, which then get different owners. `TestTwoHotTablesDoNotKeepOneOwner` |
| The bundled store's read-only keys also opened packs, the dedup index and the keys of deletes. | reading the code, for vended keys | The keys for engines read only data files and Iceberg metadata. `TestEnginesKeysReachNothingElse` |
| A thousand open uploads kept the bundled store from dropping a later, abandoned one. | reading the code, once engines could upload | It looks at all of them. `TestManyOpenUploadsHideNoAbandonedOne` |
| An object with a character in its key that XML cannot carry was listed wrongly, and so could not be collected. | the same | Listings are URL-encoded. `TestAKeyThatXMLCannotCarryIsListedAndDeleted` |
| On SeaweedFS, whose STS answers 503 for good, every load that asked for keys would have got 503. | `TestSeaweedFSVendsNoKeysAndTellsTheAgeOfStagedFiles` | Without a role, any answer that is not the bundled store's means that there are no keys. |
| Time travel into a gap failed with 403, since its missing file lay outside what engines' keys may read. | `test_deletes.py`, with vended keys | It is named under `iceberg/`. |
| After an outage each late repeat cost its holder a GET, and the backlog took 90 s to clear. | a loss of power at 10× on separate machines | Buckets of the dedup index are cached. `TestManyRepeatsShareTheirRequests` |
| A flood of reads held up a node's look at the healthy pack stores, so it took them for away and refused writes. | the loss of a zone at 10× on separate machines | Reads of packs are bounded before they reach a store's client. `TestAFloodOfReadsLeavesRoomInEachStoresClient` |
| In classic turns, a stream's write that waited for its predecessor was not judged again when its table was loaded, so a stream spread over many nodes took two ticks a write. | the simulator, seed 6019 with deletes and alterations | `TestAParkedWriteIsJudgedAgainAsSoonAsItsTableIsLoaded` |
| In classic turns, nodes whose trial swap was lost just before a fault ended were evicted after it and sat out a probation, so an ordered producer needed over 15 s to catch up. | the simulator, seed 2020 of `TestSeedsWithDeletesAndAlterations` | A late trial is sent again. `TestALateTrialIsSentAgain` |
| The answer to a trial's late copy counted for the next trial, so a slow catalog got swaps twice. No copy was sent while swaps were answered, which hid that, but then one lost trial had a working holder report for 2 s that its swaps hung. | an independent check | An answer says which trial it is to. `TestAnAnswerToAnEarlierTrialShowsNothingAboutALaterSwap`, `TestALostTrialIsSentAgainWhileSwapsAreAnswered` |
| Each load of any table had all of the group's parked writes judged again. | an independent check | `TestALoadWakesOnlyItsOwnTablesParkedWrites` |
| Where all nodes were short of CPU, one that was 40 ms away sometimes kept its roles for over 5 s. | the simulator, seed 589 of `TestASlowNodeLosesItsRolesThoughAllAreShortOfCPU` | [A lag that the peers share gets no allowance](r3-2-slow-and-hung.md#a-slow-node-on-a-busy-machine). `TestScatteredRoundTripsDoNotHideASlowNode` |
| Of 2,500 clients that were each in the middle of a full TLS record, some were closed. | `TestClientsInTheMiddleOfATLSRecordAreNotPushedOut` | Half a record is charged only for what TLS keeps of it. |
| Tables could take half of a small catalog's quota, and etcd's compaction doubles that, so writes were refused. | CI | They take a quarter. `TestCreatingAndDroppingCannotFillTheCatalog` now checks the file's size too. |
| Under a short retention rule, files were compacted just before they expired. The result was thrown away, and the table took a third more room for a while. | CI, `TestATableAtSteadyLoadStaysLevel` | `TestFilesThatAreAboutToExpireAreNotCompacted` |
| A node that was short of CPU evicted six healthy peers, one at a time, each for a broken link. It forgot a dispute as soon as its victim was back. | 20 minutes at 10× on separate machines | After wins against two different peers it wins no more, until no one has left for ten minutes. `TestCuts/third-link-after-both-losers-are-back` |
| DuckDB's DELETE and UPDATE got 403 from the store, since it writes its delete files beside our data files. Once it could write them but not delete them, its clean-up hid a 409. | `test_statements.py`, before any release | [Such files may be written and deleted](r3-6-statements.md#a-wrong-guess). `test_two_updates_of_one_row_conflict_and_two_deletes_do_not` |
| DuckDB crashed on `CREATE TABLE`, because a staged table's schema had another id than 0. | `test_definitions.py`, before any release | `test_a_table_and_its_namespace_from_creation_to_drop` |
| DuckDB's `DROP COLUMN` after `ADD COLUMN` named the earlier schema without any requirement. It was refused, and taking it could have dropped someone else's column. | `test_definitions.py`, before any release | Writers see only the current schema. `test_a_change_back_to_an_earlier_schema` |
| After a large delete every Iceberg base wrote all delete files again, and engines stayed slow until the rows were erased. | an independent check | [Unchanged delete files are reused, and files with many deleted rows get live copies](r3-6-lineage.md). `TestABaseWritesOnlyTheDeleteFilesThatHaveChanged`, `TestEnginesGetACopyOfAFileWithManyDeletedRows` |
| An Iceberg load whose copies took over a minute could never succeed, since each retry began them again. One that a checkpoint overtook failed too. | an independent check, with 4 million sparse rows | A publication outlives its request, and begins again if its packs have gone. `TestALoadThatIsGivenUpStillPublishes`, `TestALoadGoesOnWhenACheckpointHasTakenItsPacks` |
| With a new owner, a lookup fetched the tail from the store only after all else, and from few packs at a time. | `TestLatencies` | It is fetched from the start. `TestALongTailFromTheStoreAddsNoWaitToALookup`. A tail in 1,000 packs [still misses 500 ms](r3-6-lineage.md#a-lookup-when-the-owner-is-new). |
| A new retention rule hid its rows from every version within an epoch, so a mistaken one was final. | a new user | They stay until erasure. `TestTheRowsOfAMistakenRuleComeBack` |
| A delete of over a million scattered rows was refused, and so was a plain range with that many holes. | a new user | The holder gets only their range. `TestLargeScatteredDeletesLandBesideAStreamOfSmallOnes` |
| A delete that took over two minutes landed, but its answer was lost. The command gave up on one that took over 20 s. | a delete in a billion rows | `TestADeleteIsAnsweredHoweverLongItsSearchTakes`, `TestADeleteMayTakeLongerThanRetryFor` |
| The first live copies and the column of ids took a node that read 90 million deleted ids to 604 MiB. | `TestReadersShareTheIDsOfDeletedRows` | Copies are made one at a time and hold no ids while they wait, and ids do not count toward a row group's size. |
| A manifest of 4 KB, from any `write` token, took all of a node's memory: its Avro types doubled by their names. Others ran past their deadline, or took 1.3 GiB for their schema. | an independent check of engines' commits | Only schemas whose work is in proportion to their bytes are read. `TestCommitsThatAreRefused` |
| A Parquet footer of 8 MB took 1.7 GiB. Time was checked only every 2,000 rows, each of which could be a page of 100 MB. Positions in files that claimed endless rows had no useful bound. | the same check | `TestAFootersListsAreBoundedTogether`, `TestReadingStopsAtTheRowAfterItsTimeIsUp`, `TestCommitsThatAreRefused` |
| DuckDB and PyIceberg could not insert 130,000 rows of 200 longs, since their pages did not fit in memory. | the same check | The table's properties ask for small pages. `test_many_rows_of_many_columns` |
| With its cache on, as it is by default, Spark failed every UPDATE of a busy table once one had failed, and one failed every 21 epochs: 71 of 122. | the same check | A pin waits for a client that is one view behind, and keeps each view for a whole period. `test_a_long_session_recovers_from_a_failed_commit`, `TestAPinWaitsForAClientThatIsOneViewBehind`, `TestAPinKeepsEachViewForAWholePeriod` |
| A commit that an alteration overtook got 503, which Java takes for an unknown outcome. | the same check, by reading | It gets 409. `TestACommitThatAnAlterationOvertakesIsKnownToHaveFailed` |
| The Iceberg `append` before a `delete` showed removed rows beside later ones, so both forms of an updated row. All four engines read it by its id. | an independent check | A query of it fails, and incremental reads still use it. `test_no_snapshot_shows_a_deleted_row_beside_a_later_one` |
| A round of erasure that was due anyway took a mistake's rows at once. | an independent check | [They stay for a period at least](r3-5-mistakes.md#a-least-time-for-getting-rows-back). `TestRemovedRowsGoAndNoOthers` |
| Two large removals that waited on one node held up every table's small deletes, expiries and engines' commits there. | an independent check | Small ones have room of their own. `TestLargeRemovalsThatWaitHoldUpNoSmallOne` |
| The reservations of coarse removals added up, so a delete behind two got a 504. | an independent check | Each counts from its arrival. `TestARemovalBehindTwoCoarseOnesDoesNotTimeOut` |
| An update that had landed unheard was told of a conflict, if its node then paused until its name was forgotten. | an independent check | The outcome is unknown. `TestAnUpdateWhoseNameMayBeForgottenIsToldOfNoConflict` |
| A node without a size for data files, as the tests of edits start one, panicked in its first checkpoint. | updates under kills and pauses | Zero means the default. `TestNoSizeForFilesIsTheDefault` |
| Of two overwrites at once, each could delete rows that the other had written, since a row that came back equal counted as untouched. | an independent check | Only the files of a delete's rewrite can hold survivors. Two tests' expected histories changed with that. `test_of_two_overwrites_at_once_one_is_refused` |
| A node that was frozen during a restore to another number of groups joined again with its old number. | a second reading | `TestNodesThatSleptThroughAChangeOfGroupsAreRefused` |
| A repeat lay unread in a frozen node until its key was forgotten, and then landed again. | the simulator, seed 2922 of `TestSeedsWithOtherNumbersOfGroups` | A node that was frozen while four epochs passed refuses keyed writes for a second. That relies on its reading them in that time. `TestAfterALongFreezeANodeRefusesKeyedWritesForASecond` |
| **Open:** when every node's starvation jumps from 200 to 500 ms, one is now and then evicted as silent. | the simulator, `16-a-starved-cluster-stays`: seed 27, and before the successor's loads came back, seed 823 of 5,000 | not fixed; in round 4, seeds 1 to 537 did not show it |
| Just after all nodes became much shorter of CPU, one was evicted as silent, because the allowance followed an average. | the simulator, seed 27 of `16-a-starved-cluster-stays` | The judge's last tick counts too. That script passes 3,000 seeds. |
