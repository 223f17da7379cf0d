# A store that the cluster has just left still vouches for itself

**Who found it.** It is [a known issue](r5-restore-dates-its-evidence.md#what-cant-be-known). Without a catalog and without `--failed-at`, a restore accepts a running bundled store that nodes have used within the hour.

**Why the store can't tell.** Take two runs in which the nodes are stopped. In the first, the catalog is then lost. In the second, the store's disk is copied, and nodes go on with the copy before the catalog is lost.
No request reaches the original in either, and it is all that the restore sees. Only the operator can tell the two apart.

**What was tried.** Always asking for `--failed-at`. That refuses the plain restore after a lost catalog, which the manual of `143dcc3b` allows. Both cases that were played with it failed at that step:
`a-restore-keeps-a-table-published-after-off` and `a-restore-spreads-one-pack-stores-damage`. It was not kept.

**What has changed.** Without an up-to-date catalog, a restore says from when clients should send their writes again. That also covers [a last pack that is lost with the catalog](r5-restore-relies-on-the-log.md#what-cant-be-known).

**The test** is `restore-takes-a-store-that-was-just-left-for-the-latest`, which is expected to fail.
