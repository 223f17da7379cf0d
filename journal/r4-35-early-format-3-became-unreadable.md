# An upgrade within format 3 left tables unreadable

**How it showed.** A cluster of 258a35c was upgraded node by node. Afterwards neither build could read its table. Beside a cluster of 6c1e029, a new node waited for ever.

**The cause.** 9145042 added the lineage columns to data files without raising the format. 6c1e029 gave its catalog no id, so it passed for a new cluster's, and its view for a damaged one.

**The fix.** Both are refused before anything is written, with the way to move the rows. While a cluster is at format 3, a node that starts, and each command that opens the store, [reads the footer of one data file](../internal/recovery/rollback/format.go).
Reading the old files would not have been enough, since the old nodes can't read the new ones. The cost: a listing and a GET at each start, until the upgrade is finished.

**A cluster without a data file** was admitted at first, and became unreadable in the same way. Two things that came after the lineage columns tell it from one of 08d015a: a departure in the view has
the highest incarnation, and a member that is polled for its status tells the time. A rolling upgrade always leaves a departure. Without one, the node polls the older members, and waits until each has answered or refuses connections.
At first it waited for the latter too, so a killed cluster of 08d015a never started with fewer nodes or other ports (`an-upgrade-waits-for-a-killed-node`).
The cost: if such a cluster has no data file, has never had a departure, all its nodes are killed and one's machine is gone, a node must first be started with 08d015a. Unreleased builds from between 9145042 and 4bd55858
may be refused too. Nothing can stop an operator from starting an early build beside a cluster of format 3, since it must take 08d015a back.

**The tests.** The cases `an-upgrade-within-format-3-leaves-tables-unreadable`, `an-early-cluster-without-data-files-is-admitted` and `a-node-joins-only-a-release-without-data-files`,
`TestACatalogWithoutAnIDOrTagsIsOfAnEarlierRelease` and `TestAClusterWithoutDataFilesMustShowThatItsBuildIsNotEarly`.
