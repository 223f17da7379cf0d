# A restore records from which version each table went on

A later restore can then rebuild a lost manifest from one before that restore, and no longer undoes the deletes that it lists.

**The problem** is in [the earlier entry](r4-30-lost-manifest-after-a-restore.md). `lastBefore` passed over every manifest from before the last restore, since that may have abandoned it.

| option | why, or why not |
| --- | --- |
| Trust any earlier manifest | The case holds, but an abandoned manifest removes live rows that have got its ids. `TestALostManifestIsRebuiltFromTheOneThatTheLastRestoreKept` has such a one. |
| Trust it if the restores in between lost nothing | It needs no record. But nearly every restore after a crash counts as lossy, for a write that was under way. |
| Record the key of the manifest that was kept | That one can be lost too, and its predecessors are as good. |
| **Record the history and the version** | Chosen. Between two restores there is one history, so each restore adds one link, and the links are followed backwards. |

The record is the catalog's setting `ancestry/ID`. A manifest is rebuilt only for a table that a catalog or a backup has, so the record is there whenever it is needed, and is of the same history.
Earlier releases carry it along unread, so it needs no new format. A restore of theirs adds no link, and the chain then ends there, as before.
