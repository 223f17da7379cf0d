# A rehearsal on the real store looks like a move (open)

**Found by** a review of the manual against the promises.

**How it shows.** The nodes are stopped, and a restore fills a spare catalog from the real store. The nodes then refuse their real catalog. `restore --overwrite` mends that, and loses nothing.

**Why there is no fix.** A move to another catalog is the very same commands on the very same state, so the restore can't refuse one and allow the other.
Nor can the nodes take the old catalog back while the new one is unused. After a real move, one node with an outdated `--catalog` would then undo the restore, and shut out the others.

**The tests** are `a-rehearsal-on-the-real-store-stops-the-nodes`, which is expected to fail, and `holds-a-rehearsal-beside-stopped-nodes-is-mended`.
