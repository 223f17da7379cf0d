# An unsigned object in the bucket made an admin token

**Found by** the test of the operator's tools. One object under `overwritten-catalogs/` gave a stranger's token all rights after a restore or a promotion.

**The cause.** A restore took each such object for a backup, and its settings outranked the signed log. The lists under `pack-moves/` were unsigned too, and gave a restore the addresses to which all later writes would go.

**The fix.** Both are signed in their names, which earlier releases still read. A restore refuses an unsigned catalog before it changes anything. An unsigned list needs `--pack-stores`, unless a signed one or a backup has the same addresses, and nodes sign the list when they start. A promotion reads neither.

The other objects that a restore reads were gone through. The settings log and a mirror's cut are signed. `revoked/` only takes rights away. Manifests, packs, markers and the notes of tables, formats and restores give rows, names and numbers, and `main-store/` can only cause a refusal.

**The tests** are `an-unsigned-object-in-the-bucket-makes-an-admin-token` and `an-unsigned-list-gives-a-restore-its-pack-stores`. `TestARestoreGivesWayToANodeThatStartsMeanwhile` now gives its first restore the key, and checks that another secret is refused.

**The cost.** A restore that was cut short must be finished with the same release and secret. A cluster with pack stores on which no node of this release has run needs a backup or `--pack-stores`.
