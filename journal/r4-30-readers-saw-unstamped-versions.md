# Readers saw a version that a rollback could undo unnoticed

**How it showed.** A write landed, and got no [stamp](r4-30-catalog-rolled-back-by-a-moment.md). Reads, followers and engines returned it, and its producer was told that it was the last sequence number.
The node crashed, the catalog came back from a snapshot, and the write was gone, with its version free for another.

**The cause.** Only acknowledgments waited for the stamp.

**The fix.** A request that only reads gets a table from the catalog once the store has evidence of that table's last change, a drop included (`catalog/shown.go`, `rollback/shown.go`). Two markers will do, or a stamp that the node knows of.
Otherwise it asks for a stamp, as a write does. If none can be stored it looks for one, so a full store still serves all that was acknowledged. Followers wait once for each poll that finds news.

**The cost.** A read of a table that has changed in the last 4 s waits for one more read of the catalog and one pack, unless its node knows of a stamp. That is about as long as the second half of a write's wait, and a gap of `--put-budget`.
On a quiet cluster it is one more PUT for each change and node that reads it. While the store is down, a node can't serve or describe a table whose last 4 s it had not seen stamped, even from its cache, and says so after about 3 s.
While the store takes no empty object, that holds for a table whose last version got no stamp. `--trust-catalog` turns it off. Nothing was measured.

**The lists and the status page** did not wait at first, and counted a version, a new table or a drop a moment early. The lists of tables and namespaces now wait as reads do, so they too fail in an outage of the store
that follows a change. The status page must work then, and used to hang on its read of each tail. It waits for 0.5 s at most, and gives a table without evidence its last figures that had some (`console/tables.go`). Watching a busy cluster now asks for a stamp each second.

**What is left.** Error messages and metrics do not wait. No metric has a table's version or rows. A status page that has never seen a table with evidence shows its name, without figures, if it has any version.

**The tests.** The cases `reader-saw-a-version-that-a-rollback-reuses`, `readers-of-every-kind-see-an-unstamped-version`, `lists-count-an-unstamped-version` and `holds-a-store-that-takes-no-uploads-is-read`.
