# A restore missed nodes that woke, an erasure, and an old release's revocations

A tester found all three. Each time, `restore` exited 0 and named nothing.

| how it showed | the cause | the fix, and its tests |
| --- | --- | --- |
| A catalog that had hung came back while a restore filled a new one. Its nodes acknowledged five writes, and all were lost. | The restore looked for nodes only before it filled the catalog, and its marker, which stops them, comes afterwards. | It looks again 3 s after its marker, and fails if any marker or pack of the old catalog is new. It then withdraws [its note](r4-30-restore-on-a-copy-outranked-the-store.md), so that the next restore keeps those writes. The case `nodes-that-wake-during-a-restore-lose-writes`, and `TestARestoreFailsIfNodesHaveWokenWhileItFilledTheCatalog`. |
| A copy of the store was put back, and a table that had since been dropped and erased was live again. | Only the store was asked about erasures. | If the store is older than the newest backup or catalog, a table that this no longer has is named as a loss. With `--accept-loss` it comes back, since one that an earlier restore has left out looks the same. The case `a-copy-of-the-store-brings-an-erased-table-back`, and `TestATableThatTheCatalogNoLongerHasDoesNotComeBackSilently`. |
| A token that was revoked through a node of `08d015a` during an upgrade worked again after a restore. | That release leaves no note in the store, and nothing caught up. | `finish-upgrade` first notes every revocation that the catalog lists. The case `token-revoked-during-an-upgrade-comes-back`, and `TestRevocationsThatLeftNoNoteAreNotedLater`. |

**The cost.** A restore into an empty or old catalog takes 3 s more. A frozen node that wakes in those seconds may make it fail without cause. `finish-upgrade` makes a PUT for each revocation that has no note.

**What it does not cover.** Until `finish-upgrade`, the old release's revocations are only in the catalog, as they were before the upgrade. The catalog lists those of about its last 65,000 changes to tokens.
