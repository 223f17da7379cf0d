# A mirror stopped the promoted cluster

**Found by** the test of the fix that stops the first region. The new catalog had the lost one's address, as when a name is moved. Once the old store answered again, the mirror stopped the new cluster.

**The cause.** It knew the first region by the cluster's id, which a promotion keeps, and by the store. Nothing tied the catalog to that store.

**The fix.** It stops a catalog only if the first region's store has the marker that the catalog names, and waits while a restore has not named one yet. A setting that the promotion leaves would not outlive a lost catalog.

**The test** is `a-mirror-stops-the-promoted-cluster-at-the-former-catalogs-address`. The cost is two reads.
