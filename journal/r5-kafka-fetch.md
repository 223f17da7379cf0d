# Serving Kafka consumers from the table

A firm that sent its scans here still needed Kafka for every service that reacts to them. [The offsets](r5-kafka-offsets.md) were settled before, and [groups](r5-kafka-groups.md) have their own entry.

## The roofline

| | least | why |
| --- | --- | --- |
| a consumer's wait beyond the writer's | about 5 ms | The writer hears from the holder. A consumer's node must hear from the catalog, and get the rows from their owner. |
| CPU at the head | each row decoded and encoded once on a node, and one request for each answer | It need not grow with the groups, but for the requests. |
| catching up | about 1 µs a row on each node, by a profile | Each node decodes all rows of a row group, and makes JSON of its own partitions. One core each gives a million rows a second. |

## Choices

| question | options | chosen |
| --- | --- | --- |
| Where does a partition end? | At the table's end: every write would wake all 16 with empty batches, and no lag would ever be 0. By searching the history backwards: unbounded for an unused partition, and with a bound, nodes would disagree. | Each manifest has 16 ends, some 80 bytes. |
| Where does it start? | At the table's first live row: a quiet partition's consumer would be out of range though it had missed nothing, and by default would skip to the end. | After its own last expired record. The manifest also has the ends as of each segment of the history, and of the trimmed history. |
| How do offsets jump? | By the table's id: a renamed table may have a lower one. By a key for each topic, made at first use: a new kind of key, and a wait for the settings log. By the notes of former tables: those are forgotten. | A list in the root, set by the change that gives the name or by the restore. A moved topic has a shift of its own, so its new table's consumers notice nothing. |
| How does a producer learn its offset? | From the history: a call to the catalog for each batch. In the dedup index: a larger entry for every write. | The holder's result has it, for Kafka's writes only. Only a repeat reads the history. |
| How does a node learn of writes? | Followers' poll, at 100 ms, would use up the whole target. A push from holders would save perhaps 5 ms, and was not built. | The same call every 10 ms, for all tables together. |
| A framed value | Keeping the record's bytes would double the data, and keep a dropped column's values. | It is made again from the row, which [knows its fields' columns](r5-kafka-bindings.md). The readers' fuzzers also demand that it comes back equal. |

## Measurements

A quiet machine ran `bench --nodes 3 --node-cores 4 --cloud --store-profile s3` at 1×, in alternating runs. Waits are in ms.

| 18 s each, at 67efb60c | p99 of all writes | the nodes' ms a write |
| --- | --- | --- |
| before consumers (01994c00) | 97.6, 95.9, 97.0 | 0.466, 0.458, 0.503 |
| with the code, and no consumer | 96.1, 98.1, 96.5 | 0.506, 0.474, 0.458 |
| beside 20 groups | 254, 259, 234 | 1.20, 1.09, 1.01 |

In the last row the groups' own p99 was 281, 271 and 249. Those runs began 5 s later, for the groups to join, and so probably were the only ones to meet the slow moment that the store has 30 s after its start.
The quiet machine was not free again, so that was not confirmed there.

These are **single runs on a busy machine,** with S3 latency and three nodes that had no cores of their own. Every row was checked.

| | load | result | target |
| --- | --- | --- | --- |
| from a write's start to its consumer, 20 groups | 1× for 12 s, outside a slow moment, with one catalog member | p50 80, p99 105 | 150 |
| writers beside them | the same run | p50 73, p99 95; there was no run without them | a tenth more |
| a group catching up, 4.1 million rows | 0.3× | 1.23 million rows a second; the writers' p99 was 106 | a million |
| a node is killed, 5 groups | 0.3× | the longest wait was 570 | 5 s |

franz-go asks for leaders at most every 5 s, so it has also taken 4.7 s after a kill, in the groups' own test.

## What went wrong

- **A batch was told too low an offset** if an engine's append came before it in the same version, since the holder did not count that one's parts. The first mixed history held, and the next two found it.
- **kafka-go read the same records for ever.** After an answer that has only an empty batch, as one does behind a reject, it goes back to the start. Clients that fetch at version 10 now get no such batch.
- **Spark stopped at a jump.** A partition then started after the jump, and so beyond Spark's position. It now starts before it, and Spark goes on.
- **A partition that was behind got nothing while its node served others at the head.** The keyed history found it (`SEED=10214 FAULTS=rollbacks`). A search for a chunk gave up after 64, in the order of their ends, and the long chunk for the late partition ended after all the short ones of the head. So every look began it again: 27 MB for one record in the test that now covers it, with no answer. In the history the node's other partitions crawled at 25 offsets a second, which fits their waiting for those copies. The guesses of a shrunken span and a missed wake-up were wrong. The search now has no bound, and passes over the chunks of 10 s at worst. That was not timed.
- **A consumer of a quiet partition could be told `OFFSET_OUT_OF_RANGE` at its next record,** and by default then skipped it. The search for a partition's last expired record gave up after 4,096 versions in a checkpoint and 65,000 in a fetch, or at an error, and took the worst.
  Without a bound it could read days of history. Each segment now has the 16 ends as of its last version, so a checkpoint reads nothing for them, and a fetch one segment at most. Deleted rows just after the expired ones had raised the start too.
  Our first fix for those held the start to the last expiry's rows. The independent check showed that a consumer then passed in silence over records that an earlier expiry had taken out of order. The manifest now keeps the highest id of all expiries.
- **After a hole in the version log, a consumer could pass over records.** A restore with `--accept-loss` replays later writes in the place of the lost ones, so at lower positions, but offsets jumped only at the table's end. They now jump at the first replayed record, and the restore says that consumers may get those twice.
- Finding a partition's next record hashed the names of recent writes again for every fetch, under the lock: 4.6% of a node's CPU beside 20 groups. A view now lists each partition's writes. That was not timed alone.
- Catching up waited for the store, with the cores mostly idle. On a busy machine, in one run each, four chunks at once gave 808,000 rows a second, and eight gave 1,232,000.

## Known limits

- The one mixed history that was run with an upgrade failed, through [a fault of the restore](r5-two-encodings.md) that is fixed.
- The history is read to place each row, which was a sixth of the CPU of catching up.
- A deleted row or a reject counts as expired once a later row has expired, or retention has trimmed its version.
- The history from before `finish-upgrade` has no ends, so its expired records may count as every partition's.
- A deleted topic's shift is forgotten with the topic, once 10,000 others need the room.
- Consumers of hundreds of busy tables on one node, and the peak day, were not measured.

## With and without consumers, in turn

One build ran `bench --plain-rate 0 --nodes 3 --node-cores 4 --cloud --store-profile s3 --warmup 6s --duration 60s` alternately without and with `--consumers 20`. Each run has one slow moment of the store, and every check held.

| p99 in ms | without | with 20 groups | target |
| --- | --- | --- | --- |
| from a write's start to its consumer | | 109, 126, 110 | 150: met |
| writers | 100.4, 100.0, 99.5 | 99.3, **110.4**, 99.6 | a tenth more: just missed in one run |

In the run that missed, the machine waited 31 s for its host's CPUs, against 2 s at most in the others. The groups double the nodes' CPU, from 0.5 ms a write to 1.05.
