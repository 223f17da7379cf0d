# Incremental reads skipped rows after a delete, or went on in another table

**How it showed.** After one delete, PyIceberg's `incremental_append_scan()` and a new Spark stream that skips overwrites gave only the newest rows, and no error.
After a table was dropped and made again, a reader found its old place in the new table, and missed the rows before that.

**The cause.** An oldest snapshot with position deletes is an `overwrite`, which such readers pass over. And a snapshot's id was its version, which every table has.

**The fix.** That snapshot now has an append that cannot be read as its parent, so a read from the start fails. A table whose name another has had draws all its ids, and lists no snapshot from before it did.
It costs such a table the use of versions as snapshot ids, and each publication one more read of the catalog. No format changes.

**The attack.** The catalog remembers only the last 4,096 names that tables gave up, so a reader that slept through more could still resume in another table. A table now draws its ids whenever the catalog
may have forgotten one that had its name (`TestATableWhoseNameMayHaveBeenAnothersDrawsItsIDs`). That costs a publication one more read of the catalog.

**The tests.** `test_no_read_from_the_start_passes_over_older_rows`, `TestATableThatTakesOverANameListsNoIDThatAnotherMayHaveHad`, and the cases
`incremental-read-from-the-start-skips-rows`, `spark-stream-skips-older-rows` and `stream-resumes-in-another-table`.
