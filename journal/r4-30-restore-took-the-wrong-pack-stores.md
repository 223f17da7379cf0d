# A restore took the wrong pack stores, and a rehearsal deleted the real packs

A tester found both.

| how it showed | the cause | the fix, and its tests |
| --- | --- | --- |
| The packs had been moved back to the main store, and `restore` still had the former `--pack-stores`. It exited 0 with none of 20 rows. | The flag replaced the known list, and the two were never compared. | A list from the wrong side of a move is refused, and a store that is not in the known list counts as empty. The case `restore-with-the-former-pack-stores-drops-the-tails`, `TestPacksAreNotLookedForOnTheWrongSideOfAMove` and `TestStoresThatHaveBeenReplacedCountAsEmpty`. |
| A rehearsal on a copy of the main store got the real pack stores from the backup. Its node collected the running cluster's packs as garbage, and acknowledged writes were gone after a restart. | A pack store knew only the cluster's id, which a copy shares. | Nodes note their main store's address in each pack store. `restore` refuses pack stores that were last used with another, unless it has `--take-pack-stores`. The case `a-rehearsal-deletes-the-real-packs`, and `TestPackStoresKnowTheirMainStoreFromACopy`. |

The second goes by addresses because nothing else tells a copy from its original: an idle or stopped cluster leaves nothing in its pack stores. So it takes a flag to say that a copy is to replace the main store.

Two empty pack stores were also named only if a marker had followed the backup. They now are whenever nodes ran while it was taken, since those may have acknowledged writes before their next marker.

**The cost.** Each node makes one PUT to each pack store when it starts, and when that store returns. A restore needs the new flag if it reaches the main store at another address than the last node did.
`restore --pack-stores ""` no longer takes a cluster off its pack stores: give it empty ones, and then run `pack-stores move`. Pack stores that no node of this release has used have no note, and are taken as before.

## Holes in those fixes

A tester found all three. The first was a new bug.

| how it showed | the cause | the fix, and its tests |
| --- | --- | --- |
| The main store and the backup were from before a move to pack stores. The right `--pack-stores` were refused, and without them `restore` exited 0 with 1 of 21 rows. | Any pack in the main store counted as proof of a move back. | They are taken if one has a pack that is later than all the main store's packs and markers. The case `pack-stores-are-refused-beside-an-old-main-store`, and `TestPackStoresAreTakenBesideAMainStoreFromBeforeTheMove`. |
| A restore over a rehearsal's catalog kept the copies' addresses. The next one read those copies, and exited 0 with 1 of 21 rows. | Nodes go by names, which copies share, so nothing showed the wrong addresses. | A copy has nodes' notes, but none under its own address. `restore` uses such a store only if `--pack-stores` names it. The case `the-rehearsals-pack-stores-stay-in-the-catalog`. |
| A rehearsal's node still had the real `--pack-stores`, and collected the running cluster's packs. | Only `restore` read the notes. | A node refuses a pack store that is not at its catalog's address and was last used with another main store. The case `a-rehearsals-node-takes-the-real-pack-stores`. |

**The cost.** A restore makes up to 15 more LISTs, and needs `--pack-stores` if no node uses the listed addresses. A starting node makes one GET to each pack store that it has at another address than the catalog's.
Such a node is refused if the last one at that address had another address for the main store, until `main-store/` is deleted there. A pack store that is away when the node starts is not checked.
