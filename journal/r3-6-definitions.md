# Engines create and alter tables

## What a failed CREATE TABLE … AS SELECT leaves

An engine first stages the table, then writes its files, and then commits. Its keys and its location need a table id before the commit.

| option | after a failure half-way |
| --- | --- |
| Create the table at the commit, and then add the rows. | An empty table has the name. Dropping it again could take a depot's acknowledged rows along. |
| Keep a separate record of staged tables. | Nothing shows, but it needs its own bound, clean-up, backup and erasure. |
| **Create a table that is dropped from the start, fill it, and undrop it.** | Nothing has the name, and the table is erased like any dropped one. |

The last needed no new state: the holder takes writes by a table's id, and an undrop already claims a name atomically. The table waits under an invalid name, or
`undrop` would prefer it to a table of that name which a user dropped by mistake. The commit names it only by its UUID, so a UUID now ends with the table's id.
The price is that its history starts with an `undrop_table`.

I first exempted such a commit from the lapse of its view, for long queries. The test then failed on staged files that had been collected:
the gain was from 31 epochs to 42, so the special case went.

## Several changes in one statement

Committing them one by one could leave half a statement, and refusing them would refuse Spark's `ADD COLUMNS (a, b)`. So an `edit_table` holds a list of the
four changes that existed, and whatever replays those goes through `Change.Steps`. A statement with one change is stored as that change.

Adding a column raises no generation. Two engines could therefore both add "field 4", and the second's files would fill the first's column.
An engine's change now carries the id that it chose, and is stale unless that is the next.

## Comments and properties

Refusing them would refuse Spark, which sets `owner` on everything, and the kit, whose schema has a comment. As settings in the catalog they could not change atomically
with a column, and Java ignores metadata whose location has not changed. So they are in the root, beside the columns, and change by a version.
A namespace has no versions, so its properties are a setting, which backups already hold.

## What DuckDB 1.5 takes for granted

- A staged table's schema has the id 0. Otherwise it fails an assertion, and invalidates its database.
- If a change leads back to a listed schema, as adding a column and dropping it does, it names that schema and sends no requirement on the current one.
  My first version looked the schema up. With no requirement, that would drop a column which someone had added meanwhile. Writers are now shown only the current schema.

## The compatibility kit

45 of 157 tests pass. Of the others, 49 need views, 35 need something else that is refused, 14 commit files that don't exist or are no Parquet, 12 are skipped by the kit itself,
one needs a log of metadata files, and one a local file system.
