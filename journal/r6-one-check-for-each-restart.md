# A restarted store drowned in the nodes' checks

**Found by** the independent test of overload and recovery.

**How it showed.** The store was restarted while about 1,800 packs waited for their swaps. It got 70,000 HEADs, and no node wrote for over 30 s.

**Cause.** Every request that was told of the restart made a whole check of its own, and a node probes every 300 ms.

**Fix.** A node's requests share one check for each start of the store, which outlives them. That test proposed this change.

**Test.** The case `a-restarted-store-drowns-in-its-own-checks`.

**Cost.** A check that fails now fails every request that waits for it. Each node still checks every pack, and a failed check starts from nothing.
