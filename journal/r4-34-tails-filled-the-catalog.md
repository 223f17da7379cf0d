# Tails filled the catalog for good

**How it showed.** The store refused checkpoints for a while, and tails filled the catalog's quota. Once the store was well, all writes still got 503 until an operator raised the quota.

**The cause.** Each tail was bounded, but not their sum, and the checkpoint that would shorten one needs a put too.

**The fix.** While three quarters of the quota are in use, every node answers whatever lengthens a tail with 429 (`catalog/room.go`), and checkpoints come ten times sooner.
Nodes ask for the size more often as it gets near. etcd counts freed pages as in use until it writes again, so they also make a small put each second while they refuse.

Writes stop at three quarters of the quota and no longer at all of it, also if another user of the same etcd has filled it. No format changes.

**The tests.** `TestWritesLeaveAQuarterOfTheQuotaToCheckpoints`, and the case `tails-fill-the-catalog-for-good`.
