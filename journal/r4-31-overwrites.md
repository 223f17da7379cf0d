# Overwrites lost and doubled rows

**How it showed.** Beside a depot, Spark's `INSERT OVERWRITE t SELECT … FROM t` and a MERGE from the table itself doubled rows, and an overwrite from a cached DataFrame lost some.
Two overwrites of an empty table both stayed. Of two PyIceberg transactions that each overwrote the table and then deleted a row of their own, each took the other's rows.

**The cause.** We took the folder of a commit's files for what its statement had read. It is only the view of the target, and Spark loads a source separately, before or after that.
An overwrite of an empty table removes no row, so it could not conflict. And PyIceberg's own new rows were taken for the survivors of a delete.

**The fix.** Nothing in a commit says what was read, but a statement can have read only what a load has shown. So a node notes each load by Java's client in the store before it answers,
and [refuses](../docs/reference/iceberg.md#sparks-overwrites) an overwrite or a MERGE that any of those loads could have misled. An overwrite that lands removes only the rows of its target.
Overwrites of one empty snapshot share a name, so the holder lets one land. Rows cancel as survivors only before a commit's first append.

| option | why not |
| --- | --- |
| Refuse every overwrite of a table that others write to. | An overwrite from another source is right, and DuckDB's and PyIceberg's always are. |
| Go by the scans that Java reports to `…/metrics`. | Reports are sent in the background and may be lost, so a missing one proves nothing. |
| Count only the loads of the commit's token. | A source may be read through a second catalog, with a reader's token. |
| Give a statement's second load the view of its first. | A node cannot tell it from the next statement's first, which must be fresh. |

It costs availability, and adds conflicts to promise 5: an overwrite or an inserting MERGE from Spark is refused on a busy table that Spark also reads, even if it did not read that table.
A load by Java's client costs up to one PUT, and fails if the store takes none. Its commit costs one PUT, and an overwrite or a MERGE up to five listings. Earlier releases ignore the notes.

**The attack.** It found four more ways to lose rows, and all four are closed.

- With Spark's cache on, an overwrite from the table itself that found no rows took those that arrived meanwhile. That was new, since [pins](r4-31-pins.md) used to spare them. So did one from a client that ignores pins.
  A proxy shows that its requests are those of a TRUNCATE, which must take such rows if it began after them. So now neither lands if it would take a row that is newer than its load.
  **It costs Spark its TRUNCATE of a table to which rows keep arriving,** and likewise a DELETE of whole files that the new rows match. [Two settings](r4-31-truncate-beside-appenders.md) have since given that back.
- The same overwrite took a row of another thread's. With the cache on, a TRUNCATE after the session's own INSERT is now refused once.
- One session's refusal made every session with that token pass for one that runs its statement again. A client's own loads, and a pin's, are now excused only by its own refusal.
- An overwrite from a DataFrame of over 5 minutes ago was not doubted. Each catalog of Java's client is now given an id to send, and its loads, commits and refusals are noted for a week or two (`iceberg/clients.go`).
  That costs an `admin` token's loads and commits one more PUT each, and an overwrite up to six more listings. A session that lives long is refused once whenever others have changed rows since it last loaded the table.

DuckDB and PyIceberg load once for a statement or a transaction, and held with a row arriving at each load. [What is left](r4-31-what-is-left.md) has a page of its own.

**The tests.** [test_overwrites.py](../test/readers/test_overwrites.py), which includes three engines and a depot in a race, and the cases `spark-overwrite-…` and `two-overwrites-…`.
