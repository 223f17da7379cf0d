# Pack stores never copied a pack again, and two empty ones took writes

**How it showed.** Two pack stores that were emptied 6 s apart lost rows, as did one that came back old unseen and a later loss. Two that restarted empty took writes, which had no copy once the right disks were back.

**The cause.** A pack that had lost a copy only waited for its checkpoint, and an empty store was given its id whatever the others lacked.

**The fix and its cost.** When a store returns, and when a cluster starts, one node copies each pack of a tail that has fewer than two copies (`packs/mend.go`). That reads every tail and lists every pack once.
An empty store is marked `emptied` in the list until that has succeeded, and no second empty store joins meanwhile. So if a pack is really lost, the cluster runs on two stores until its table is repaired or restored.
Each node also asks each store, once a second, for the last pack that it gave it, which costs up to two HEADs and shows a store that came back old between two looks.
Two stores that come back old, and not empty, are not refused. Once both are noted, packs go first to the third.

**The tests.** `TestPacksAreCopiedAgainAfterEachLossOfAStore`, `TestASecondEmptyStoreTakesNoPacksWhileTheTwoDisksAreNeeded`, and the cases `pack-stores-emptied-in-turn-lose-writes`,
`pack-store-back-old-unseen-keeps-one-copy` and `two-empty-pack-stores-take-writes`.

**The attack.** Two stores that came back old while the nodes were stopped were never noted. With the right disks back, 23 of 90 acknowledged writes had no copy.
Now mending marks all three `suspect` when it finds a needed pack in none. Until that pack is back or given up, a write goes to all three and waits for each to succeed or fail,
and mending copies the needed packs to all three. Only in that state does it cost anything: a third PUT, and the wait for the slowest store. The list has one more field, which earlier releases ignore.
Writes of the first seconds have their third copy only once mending has made it. Two disks that are swapped at once although no needed pack was missing still take their newest packs with them.
The tests are `two-old-pack-stores-take-writes`, `TestWhileANeededPackIsInNoStoreEveryPackGoesToAllThree` and `TestAWriteToSuspectStoresWaitsForAllButNeedsTwo`.
