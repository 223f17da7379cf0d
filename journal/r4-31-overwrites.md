# Overwrites lost and doubled rows

**How it showed.** Beside a depot, Spark's `INSERT OVERWRITE t SELECT … FROM t` and a MERGE from the table itself doubled rows, and an overwrite from a cached DataFrame lost some.
Two overwrites of an empty table both stayed. Of two PyIceberg transactions that each overwrote the table and then deleted a row of their own, each took the other's rows.

**The cause.** We took the folder of a commit's files for what its statement had read. It is only the view of the target, and Spark loads a source separately, before or after that.
An overwrite of an empty table removes no row, so it could not conflict. And PyIceberg's own new rows were taken for the survivors of a delete.

**The fix.** Nothing in a commit says what was read, but a statement can have read only what a load has shown. So a node notes each load by Java's client in the store before it answers,
and [refuses](../docs/iceberg.md#sparks-overwrites) an overwrite or a MERGE that any of those loads could have misled. An overwrite that lands removes only the rows of its target.
Overwrites of one empty snapshot share a name, so the holder lets one land. Rows cancel as survivors only before a commit's first append.

| option | why not |
| --- | --- |
| Refuse every overwrite of a table that others write to. | An overwrite from another source is right, and DuckDB's and PyIceberg's always are. |
| Go by the scans that Java reports to `…/metrics`. | Reports are sent in the background and may be lost, so a missing one proves nothing. |
| Count only the loads of the commit's token. | A source may be read through a second catalog, with a reader's token. |
| Give a statement's second load the view of its first. | A node cannot tell it from the next statement's first, which must be fresh. |

It costs availability, and adds conflicts to promise 5: an overwrite or an inserting MERGE from Spark is refused on a busy table that Spark also reads, even if it did not read that table.
A load by Java's client costs up to one PUT, and fails if the store takes none. Its commit costs one PUT, and an overwrite or a MERGE up to five listings. Earlier releases ignore the notes.

What is left, since no request says when a statement began or what it read:

- An overwrite whose source was read over 5 minutes before its target was loaded, or before the token's last refusal, or by another client than Java's, removes the rows that arrived in between.
- With Spark's cache on, an overwrite from the table itself that finds no rows makes no second load. If it is the first commit of a table that was cached within the last 90 s,
  it cannot be told from a TRUNCATE without the cache, and removes the rows that arrive before it commits. [Pins](r4-31-pins.md) used to spare those, at the price of every cached TRUNCATE.
- A MERGE from a cached DataFrame of the table may insert again a row that was deleted since. Refusing that would refuse every MERGE that follows a read and a delete.

**The tests.** [test_overwrites.py](../test/readers/test_overwrites.py), which includes three engines and a depot in a race, and the cases `spark-overwrite-…` and `two-overwrites-…`.
