# Running only at format 6 and later

**The problem.** Nodes could run at formats 4, 5 and 6. About 110 lines asked which, in the write path too: how a pack is named, whether a write may ride a lane, and what a peer's message without a history means.
The commit path is about to change, and each change would have had to work at three old formats as well. Mixed clusters also had bugs of their own: beside nodes of `143dcc3b`, a rename let a partition's end fall.

## Options

| option | verdict |
| --- | --- |
| Keep rolling upgrades from 4 and 5 | Every later change pays for them. |
| Refuse a cluster below 6, and send its operator to `4b71e2c3` | Breaks the promise that stored data opens in every later release. |
| **Raise a stopped cluster to 6 at the first node's start** | Chosen. Format 3 already worked so, and one mechanism now serves 3, 4 and 5. |
| Raise it straight to 7 | Spares a `finish-upgrade`, but gives up the way back to `4b71e2c3`. |

## What the migration must do that format 3 did not need

- **Replay first.** At format 5 the packs may hold acknowledged writes that the catalog has forgotten. A node takes a catalog that has moved for one that another node has replayed, and the migration's new view is such a move.
  So the node proves the store and replays at the old format, migrates, and is then admitted again. `holds-a-stopped-clusters-packs-are-replayed-before-its-upgrade` plays that.
- **Settle the producers' key first.** Only the last members of the old format show whether the stored key or the secret was in use, and the migration removes them.
- **Make room.** Only a node lets a full catalog take writes again, and at first none got past the migration to do so (`a-full-catalog-stops-the-migration-for-good`).
- **Log the key of removed keys afterwards,** which nodes used to do when they saw the format rise.

The step that noted format 3's revocations again at each start has gone: the settings log now begins at once, and has them.

## What stays

Whatever compares an old catalog with its store, decodes old records or restores old backups. A restore still leaves format 4 or 5 as it is, so the old release can run it.
A new catalog still starts with the keys of format 4, since with those of 5 the first node would look for packs to replay before there is a view.

[The changed tests](changed-tests/rolling-upgrades-start-from-format-6.md) are listed apart.
