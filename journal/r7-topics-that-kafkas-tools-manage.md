# A Kafka installation could not move over

**The problem.** Tried as a new user would, `kafka-topics --describe`, distributed Connect, MirrorMaker 2 and a stateful Streams job all failed. They make topics of their own, with 1, 5 or 25 partitions, compaction and any bytes.
A prototype of 320 lines showed that gaps in offsets stop none of them. It had no guards, no retention and no DeleteRecords.

## Where the settings are

| option | verdict |
| --- | --- |
| In the table's properties, as the prototype had them | Each Metadata request would read every named table's root, and each change of a setting would end a generation under the producers. Engines could set them. |
| **In the stored topic** | Chosen. Every node has all topics in memory, one comparison says whether that copy is new, and the settings log already brings them back. |

The retention rule must be in the table, so it is in two places. A node that died between a longer `retention.ms` and its rule would leave records to expire too early. So each expiry first compares the two, and mends the rule.
A rule that is right makes no version, since MirrorMaker sends all settings again and again, and a new version would end a hold on expiry.
Such a request stores no topic either, which every node would have to read. It only supersedes the earlier ones, or a shorter retention that had timed out could land after it.

## How other doors are kept out

A row over HTTP could fall into a partition that no consumer knows. A property in the root would have to be checked by each door after it has read the table.
**A reserved name** is checked in the one function that every door asks for a token's rights, with no I/O. The price is that such a table can't be renamed. The prototype's `kafka.` may be in use, so the namespace is `turntable_kafka`.
That may be in use too, and an upgraded table there took no write and could not be renamed. So only names that also end with the hash's twelve digits are reserved.

A random name for each creation was the first idea, since a late drop could then never hit the next table. But tokens and queries name tables, and Streams' reset tool makes topics again. So the name is fixed, and the topic notes its table's id.
The drop is the second step of the topic's move, which any node already finishes.

## DeleteRecords

| option | verdict |
| --- | --- |
| A delete by a filter | Deleted rows move no start, so the low watermark would be untrue, and a consumer below it would get no error. |
| A start for each partition in the topic | Streams purges every 30 s, and each change has every node read all topics again. |
| **An expiry without a rule** | Chosen. Expiries already carry the starts, and let the history be trimmed. This one also waits for its stamp, and may take no row at all. |

In a compacted topic an expiry brings tombstones, as in any keyed table. Kafka's consumers don't get those, since a Streams table would drop keys that it keeps on Kafka.

## 64 partitions

Sets are 64 bits, and the arrays of ends 64 long. What is stored leaves out the zeros above 16, so an ordinary table's bytes are as they were.
An expiry walks back through its rows until it has met each partition. With 48 that have none it would have read them all, so it now wants only those that have had records.

## What the real programs showed

- Streams and Connect passed at the first try.
- **MirrorMaker stopped for good after a node was killed.** Java's admin client caches leaders, and waits for one that is no longer listed (KAFKA-20673, mended after 4.1). Connect asks it for the ends of its own topics.
  Listing the dead node at its own address would only have it dial that for ever. A node now lists the former id with a live address, to that client alone. A node that started later does not know the id.
  The client keeps that connection when the node returns, and so listed only 15 of 30 groups. Each node now gives it all groups, which it keeps by their names.
- The first draft of the page had the user read MirrorMaker's offsets until they paused. Its heartbeats never let them.
- `use.defaults.from` works only with the flow's prefix. Without it a topic lost Kafka's default retention in silence, which the test caught.
- Connect turns idempotence off for its producers, so the page turns it on.

## What it costs

`BenchmarkManagedWait` sent 600 records one by one to each of three topics at once, on S3 latency, in one run on a busy machine.

| ms | a table | a managed topic | a compacted one |
| --- | --- | --- | --- |
| median | 94 | 96 | 96 |
| p99 | 161 | 163 | 162 |

A hundredth of the peak day on two nodes cost 1.06, 1.11 and 1.13 ms of CPU a write before (`8495a048`), and 1.13, 1.08 and 1.02 after (`de1b4636`).
All six ran at once for 15 s on a busy machine, so their waits say nothing: the p99s were 312 to 418 ms before, and 228 to 598 after.

## Requests that name everything

A producer of 4,200 tables never sent again after a reconnection, and 2,200 long names did the same: its one Metadata request was over 4,096 topics or 128 KiB. `kafka-topics --describe` and a Produce for many tables had such limits too.
They are now counted before they are decoded, up to 32,768. An answer was charged 6 KiB a topic, which at that size is twice a node's room. It is now encoded at once, and charged by its bytes.

## The first JoinGroup

In 5 of 50 new clusters it hung. Coordinators change as nodes join, and before version 4 a client learns its id only from the answer. So it came back under a new id, and the group waited for the old one.
Not storing a member until its generation begins would miss an answer that is lost after that. A member is now marked until it has shown its id, and a new coordinator drops those. They have no partitions yet.

## Who sees the lag

It was the first metric with users' names, and `/metrics` needs no token. So anyone could learn the tables that a token's list is meant to hide, and how fast they grow. A warning in the manual would have left that as it was.
Hashed labels are of no use in an alert, and a token for all metrics would stop every scraper at the upgrade. Now only this metric needs a token that reads all tables.

## The benchmark's producers

It asked for their ids one after another, and each waits for a stamp. A fiftieth of the peak day on S3 latency had not begun after ten minutes. With 512 requests at a time on each of three nodes, it began after 7 s, with 400 tables.
