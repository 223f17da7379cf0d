# A node that slept, or a raised revision, got past the guard against an old catalog

**How it showed.** A frozen node woke to a catalog that the others had refused, served reads without acknowledged writes, and used their versions again. An etcd that was restored with
a raised revision was accepted by starting nodes, and for many seconds by running ones.

**The cause.** Within an epoch the only evidence was etcd's revision, which anyone can raise, and only the owner of the cluster's jobs compared it with the store again.

**The fix and its cost.** Markers count how many the catalog has recorded, which only a node that has just compared the two can raise. Every transaction requires the last marker that its node
knows of (`catalog/doubt.go`). A node that has had no answer from the catalog for 3 s sends nothing more until it has compared it with the store.
That costs one more comparison in each transaction, and a listing for each node after a freeze or an outage of the catalog. Such a node serves nothing, not even from its caches, until the store has answered.
The count is part of format 4. A rewind to within the last marker or two takes [stamps](r4-30-catalog-rolled-back-by-a-moment.md) to notice.

**The tests.** `TestAnOldCatalogIsRefusedWhateverItsRevision`, `TestAClientThatWasOutOfTouchWaitsForAComparison`, `TestANodeThatSleptRefusesAnOlderCatalog`, and the cases
`node-that-slept-serves-a-rolled-back-catalog`, `bumped-catalog-snapshot-is-not-noticed` and `running-nodes-serve-a-bumped-catalog`.

**The attack.** Nodes, the catalog and the store were frozen for up to 8 s or killed, in many combinations under load. No node took a sound catalog for an old one, and every doubt ended by itself.
