# A truncate of one partition emptied the whole table

**Found by** the second independent test of the doors, with real Debezium.

**How it showed.** The topics of a partitioned Postgres table led to one keyed table. `TRUNCATE` of one partition removed the rows of all.

**The cause.** Neither a row nor a truncation said which of the source's tables it came from.

**The fix.** [A row's source](../internal/table/source_logged.go) has an origin: a digest of the connector's, database's, schema's and table's names. A truncation leaves the rows of other origins, in any database's events.
A truncate of the parent comes as one event for each partition. So a write keeps the last truncation of each origin, [up to a limit](r6-truncate-of-many-partitions-left-rows.md), and a table forgets none before it is settled.

**The cost.** 13 more bytes in each row from Postgres, and 29 from other databases, before compression. It needs format 6. Older rows have no origin, and any truncate still removes them.
A renamed table can't be told from a sibling, so its truncate now leaves the rows that were last written under its old name. The case `real-debezium-truncate-after-a-rename-leaves-rows` shows that. We chose rows that stay over rows that are lost.

**The tests.** `TestATruncationLeavesTheRowsOfTheSourcesOtherTables`, and the case `real-debezium-truncate-of-one-partition-empties-the-whole-table`.

**Ruled out, not built.** To reject a truncate while several topics lead to the table would miss partitions that Connect routes to one topic, and break the truncate of the parent.

**Why the rename can't be mended.** An event names its table, and has no id of it. A rename sends no event. So "row 1 in `orders`, row 2 in `sales`, truncate `sales`" is the same stream whether `sales` is the old table or a new partition.
Row 1 must go in the one, and stay in the other.
