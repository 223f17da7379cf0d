# A paused move deleted packs that had been moved back

**Found by** the test of the operator's tools. `pack-stores move` was paused after it had changed the list, and the packs were moved back. It woke and deleted the only copies of ten acknowledged writes.

**The cause.** It ended by deleting the keys that it had listed, and a pack has the same key in every store. A second run of a move, and a restore that finds packs in the main store, ended likewise.

**The options.** The nodes' garbage collection could delete the originals, which is safe on any store. But nodes don't know the pack stores that the cluster has left, and those of 57518ada would leave deleted values in the main store for ever.

**The fix.** The deletes require a permit, an empty object that the command stores before it changes the catalog. Whoever brings packs into a store first deletes the permits there.

**The test** is `a-paused-move-of-packs-deletes-them-after-they-were-moved-back`. The cost is a PUT, a listing and a delete for each store.

**What is left.** The bundled store checks the permit with each delete. On any other, the client asks just before it. A pause between those two requests, for the whole of a move back, still loses packs.
