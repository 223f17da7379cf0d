# A full store kept its garbage for good

**How it showed.** Another store than the bundled one reached its quota just after a write, and took no object any more. Nothing was deleted from then on, so it stayed full until an operator gave it room.

**The cause.** [Garbage collection waited for a marker](r4-30-store-snapshot-outwaited-its-refusal.md) to follow the last swap, and the marker waited for room. The bundled store takes empty objects almost to the end, and was spared.

**The fix.** If no marker comes within 6 s, the batch is deleted all the same, except for what stands in for a marker: the last pack, the last manifest or part and its spare, and whatever has a stamp above the
recorded marker (`rollback.Deletable`). A snapshot of the store still takes no delete, and pack stores, which would, keep all that they have.

**The cost.** Until there is room for a marker, each batch waits for 6 s. A checkpoint from just before the store became full has no marker and no stamp. If the catalog is put back to just before it, after its packs have
been deleted and before a marker could be stored, that is not noticed. This takes both faults and a snapshot from those 2 s, whereas almost every store that fills up met the stall.

**The tests.** `TestWithoutMarkersGarbageGoesButEvidenceStays`, and the case `foreign-store-stays-full-of-garbage`.

**What held,** on real processes: reads on a node that is cut off from its peers or from the store, or starts while cut off; reads under `--put-budget 5`, which waited 0.9 s at most; twelve crashes of all nodes on
another store with a prefix and epochs of 100 ms; restores with and without `--accept-loss`, also onto a refused snapshot; a move of packs after a crash; and the collection of spares and stamps, and erasure, with and without pack stores.

**What did not.** [A paused leader of the catalog was blamed on the store.](r4-34-catalog-was-blamed-on-the-store.md)
