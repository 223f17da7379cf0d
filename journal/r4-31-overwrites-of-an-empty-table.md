# Two overwrites of an empty table by PyIceberg both stayed

**How it showed.** Two jobs loaded an empty table and each overwrote it. Both were acknowledged, and the table had the rows of both.

**The cause.** PyIceberg's overwrite is a delete and an append, and it leaves out a delete that finds no file. So both commits were plain appends.

**The fix.** Its writers are shown an empty table with a placeholder, a data file of no rows (`iceberg/empty.go`). Scans pass over it and appends leave it out, but every delete drops it.
So an overwrite now shows, and is judged [as Spark's is](r4-31-overwrites.md): overwrites of one empty snapshot share a name, and one is refused if another engine's commit has landed since its load.

**The cost.** The second of two such overwrites gets 409, even if their filters are disjoint, since a commit does not carry its filter. A table that has never had a row shows those writers a snapshot.
A node makes two PUTs a week for each empty table that they load. A node of an earlier release may refuse a commit onto a placeholder.

What is left: two overwrites whose filters match no row of a table that has others are still two appends, as snapshot isolation allows. Showing the placeholder there too would make all overwrites of new, disjoint rows conflict.

**The attack** found that an incremental read could not go on from the placeholder's snapshot, which no later load had. Its id is now the parent of the oldest snapshot, so that is a read from the start.
A second attack, by reading, found no way for that parent to skip or repeat a row: the oldest snapshot has every row, or its barrier fails the read.
Eight kinds of transaction, creations, alterations, Polars's writes, a lost answer and five appends at once were right, on new and on emptied tables. `inspect.files()` lists the placeholder.

**The tests.** `test_pyiceberg_follows_a_table_from_its_placeholder`, `test_of_two_overwrites_of_an_empty_table_by_pyiceberg_one_stays`, `test_of_two_overwrites_of_an_empty_table_by_pyiceberg_at_once_one_lands` and `test_an_empty_tables_placeholder_gets_in_no_other_statements_way`.
