# A producer that began after the last cut was stuck

**Found by** the test of the operator's tools. A promoted cluster counts its epochs on from the cut. A producer's id from a later epoch looked younger than the promotion, so nodes waited about ten minutes for its lost batches.

**The options.** To skip the epochs that have passed would forget the keys that senders are about to repeat. To date the restore's note later would let the new cluster's own producers pass over a missing batch.

**The fix.** An id from an epoch that the catalog has not reached counts as older than any restore. A node asks the catalog, since its own epoch may lag.

**The test** is `a-producer-that-began-after-the-last-cut-is-stuck-after-a-promotion`. The cost is one read for a connection whose id is ahead of the node's epoch.

**What is left.** A producer that first turns up once the new cluster has reached its id's epoch still waits, for up to ten epochs. Debezium's events from such an id still outrank a new connector's until then. Both need ids that name their restore.
