# Renaming a column made rejects of updated primary keys

**Found by** the independent test of clients. A column was renamed, or a rescue column added, between the delete of an old key and the creation of its new one. With real Debezium, 18 of 2,000 rows were gone.

**The cause.** The old row is read from the version before its delete. That version lacked the present names, and the error was taken for a missing row.

**The fix.** Such reads go by the table's present columns, whatever their version.

**The test** is `debezium-move-across-a-renamed-column-is-a-reject`. The fix costs nothing.
