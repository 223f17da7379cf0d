# A crowded catalog refused all writes for 40 s after the fault had ended

**How it showed.** The case `tails-fill-the-catalog-for-good` has epochs of 1 s. With the default of 30 s, writes got 429 for 43 s after the store was well, and for 37 s if the node had restarted.

**The cause.** [The fix for full catalogs](r4-34-tails-filled-the-catalog.md) made tails age faster. But a table whose checkpoints had failed still waited out a back-off of up to a minute,
and a new owner learned of a tail only at its next poll, since refused writes bring no notices.

**The fix.** While the catalog is crowded, each owner reads its tables' heads every 2 s, and checkpoints its two longest tails whatever their back-off (`maintain/relieve.go`).
The same two runs now take 10 and 12 s, most of which is the wait for etcd's next compaction.

It costs the catalog those reads for as long as it is crowded. If an owner's two longest tails are both damaged, its others still wait for their back-off. No format changes.

**The test.** `TestACrowdedCatalogWaitsForNoPollAndNoBackOff`.
