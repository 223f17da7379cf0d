# A Debezium table is one ordered stream

**The problem.** Debezium sends its events in order. We dealt them out among 16 partitions and several topics, and inferred the order again from log positions and clocks.
Nine known bugs came of that: snapshots have Connect's clock or no position, a new server's log starts again, a partitioned table's rows came twice, and other databases had no order at all.

**The rule.** A table has one topic with one partition, from an idempotent producer. Its events count in the order of landing. An event loses to one of a producer that got its id later, which keeps out a dead Connect's batch.

## Speed

One partition has five batches in flight at most, so the manual's setup has batches of 1 MB. With Connect's defaults it took about 110 events a second, in a prototype.

Real Debezium and three nodes on S3 latency, in three alternating runs. Each build has the setup of its own manual. The machine was heavily loaded by other work, which hurts the faster setup more.

| events a second | 4b71e2c3 | now, with whole rows |
| --- | --- | --- |
| a snapshot of 20,000 rows | 1,032, 988, 1,181 | 7,405, 8,881, 5,959 |
| an update of them all | 1,028, 956, 1,069 | 4,069, 8,070, 5,568 |
| 10,000 inserts into 50 tables by turns | 2,963, 2,559, 2,659 | 2,556, 5,013, 3,068 |

The gain is from the producer's settings, and not from the one partition. Each open batch takes 1 MB of the producer's buffer, so the setup raises that from 32 MB, which would hold too few for 50 tables.

## Producer ids must rise

A node took 128 numbers at once and used them for an epoch, so a later producer could get a lower id. Each call to the catalog also waits for a stamp in the store.

| option | verdict |
| --- | --- |
| One call for each id | Thousands of producers would queue, or each make a call. |
| Keep the stock for tokens that can't write to such a topic | A topic can be set after its producer has started. |
| **Share a call among those who ask at once, and keep no stock** | Chosen. The ids have the same form, so old nodes' blocks don't collide with them. |

| wait for an id, three nodes on S3 latency, three runs | 4b71e2c3 | now |
| --- | --- | --- |
| 3,000 at once, median | 243 to 320 ms | 186 to 280 ms |
| 3,000 at once, longest | 516 to 592 ms | 232 to 318 ms |
| ten a second, median | under 1 ms | 68 to 137 ms |

So a lone producer's start pays one PUT. Serial numbers wrap around after a million calls, so two of one epoch are compared by the shorter way round.

## The rule had a hole

The earlier producer need not be dead. If a second Connect is started by mistake, takes its snapshot and is stopped, the first one's events lose for good, and are acknowledged. Positions had got that right.
So a topic notes its latest producer in the catalog, which takes one write when Connect starts, and refuses earlier ones. Nodes see the note within a second. The ids still decide for batches that were let in before that.
To look for later producers in the table's rows would take a read for each batch.

## Upgrades

| while the cluster is at format 6 | verdict |
| --- | --- |
| Write producers' sources, in a form that old nodes rank highest | An event that then went through an old node would lose to the one before it. |
| Write no source | Old and new nodes would give a topic 16 partitions and one by turns, with nothing to order those. |
| Hold Debezium's batches until `finish-upgrade` | Postgres would keep its log for as long as the operator wants a way back. |
| **Keep 16 partitions and the old sources** | Chosen. Whole rows and one topic are demanded at once, since the code for anything else has gone. |

From format 7 on, old sources rank lowest. That matters for a batch on partition 5 that lands after its successor on partition 0.

**The comparison of positions could not be deleted.** It decides which rows a stored version shows, and old nodes must agree with new ones. It is now in `source_logged.go`, and orders no event that format 7 takes.

**What is left.** A node that has not yet heard of format 7 writes an old source. If Connect moves to it in that moment, from a node that has, the event can lose. Stopping Connect for `finish-upgrade` rules that out, and [a mark in the id](r7-debezium-stops-only-for-a-breach.md) has since closed it.
Postgres sends no truncate of one partition of a table that is published through its root.

**A wrong guess.** The first form of `real-debezium-holds-through-a-rolling-upgrade` let `finish-upgrade` stop Connect, and failed in most runs with deleted rows that stayed. The new order looked guilty.
But Connect was under a minute old, had saved no place, and took a second snapshot, so it never sent those deletes. The manual's setup now saves the place every second, and the case stops Connect as the changelog says.
