# Debezium's refusals stopped healthy Connects, and missed two breaches

**The problem.** A second test of [the contract](r7-debezium-sends-whole-rows.md) with real Debezium stopped four Connects that had the manual's setup, and left wrong rows behind two that ran on.

| history | cause | now |
| --- | --- | --- |
| Postgres drops the connection while nodes are slow | Debezium repeats its transaction through the same producer, so `before` is not the key's last row. | An event whose position is no later than its key's last is a repeat. |
| One transaction updates rows, alters a column's type, and updates them again | `before` is spelt otherwise, or has other values. | Only a row that the transaction has created is followed, only its delete is refused, and another schema starts afresh. |
| An update of a row of 600 kB | A whole `before` doubles the event, past the producer's 1 MiB. | The manual raises `max.request.size`. |
| A row has the placeholder's text | Even a new copy stopped at it. | It counts as a value in a snapshot, and where `before` has it too. |
| Connect runs through `finish-upgrade`, and then a node is killed | It kept its events for partitions 1 to 15, and sent later ones past them: 97 of 100 rows were stale, with no error. | A producer from before the upgrade is refused. |
| A key is updated without `REPLICA IDENTITY FULL` | A large `float8[]` came as null. | The delete is refused if its `before` is blank. |

**Telling producers apart.** An id has no spare bit, and the epoch of the upgrade is stored nowhere. So from format 7 on one bit of the id's check is flipped, which halves a check that was never the protection.
The same mark tells a node that has not yet heard of the upgrade to have the batch sent again, where it used to write a source that loses.

**A blank `before`.** Without whole rows, Debezium sends null, a zero or the default for each column outside the key. A row that really has only those gives the same event, so no rule gets both right.
We refuse it only for an update of the key in a table with a list or `binary` column. That stops a healthy Connect for such a row, which is better than a silent loss under Postgres's default.

**What is left.** An insert or update that brings the placeholder's text stops Connect. With a deferrable key, a shift of equal rows and a twin that is inserted and deleted have the events of innocent histories.
Two Connects at once can't be ordered: the later one's snapshot may be older than the first one's stream. The earlier one stops at its first batch after the second in which nodes learn of the later.

**Whose losses.** With Apache's broker 4.1.0, a restart of Connect lost 132 rows of a `COPY` of 100,000, and a second snapshot left a deleted row (`real-debezium-loses-the-same-events-with-apaches-broker`).

**The cost to other producers.** One node on a loaded machine, one run, medians:

| | 4b71e2c3 | now |
| --- | --- | --- |
| Metadata, 1,000 connections at once | 3 ms | 8 ms |
| an id, 1,000 at once | 6 ms | 12 ms |
| Metadata while the catalog is paused | 1 to 3 ms | 201 ms |
| an id while the catalog or the store is paused for 1 s | 2 to 3 ms | 1 s |
| the same for 8 s | 0 to 2 ms | an error after 4 s, which producers retry |

No batch could land in those pauses anyway, so this stays.
