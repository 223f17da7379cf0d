# An upgrade within format 3 left tables unreadable

**How it showed.** A cluster of 258a35c was upgraded node by node. Afterwards neither build could read its table. Beside a cluster of 6c1e029, a new node waited for ever.

**The cause.** 9145042 added the lineage columns to data files without raising the format. 6c1e029 gave its catalog no id, so it passed for a new cluster's, and its view for a damaged one.

**The fix.** Both are refused before anything is written, with the way to move the rows. While a cluster is at format 3, a node that starts, and each command that opens the store, [reads the footer of one data file](../internal/maintain/rollback/format.go).
Reading the old files would not have been enough, since the old nodes can't read the new ones. The cost: a listing and a GET at each start, until the upgrade is finished.

**What can't be known.** Such a cluster that has no data file yet stores and sends nothing that 08d015a might not have, so it is admitted. That is right if its old nodes have stopped. If they go on and make their first checkpoint afterwards, nothing can prevent it.
No release was such a build.

**The tests.** The case `an-upgrade-within-format-3-leaves-tables-unreadable`, and `TestACatalogWithoutAnIDOrTagsIsOfAnEarlierRelease`.

**What stays open.** `an-early-cluster-without-data-files-is-admitted` shows that last gap, and is expected to fail. What the two builds store of their members and send to each other was compared, and nothing is always there in only one.
Refusing every cluster of format 3 without a data file would close it, but would also refuse the rolling upgrade of a sound cluster of 08d015a.
