# A lost manifest's deletes are taken from whatever else names them

**The problem.** A checkpoint moves the ids of removed rows into its manifest. If the store lost that, a restore took the rows from the data files, and undid all of that checkpoint's deletes.
We had said that nothing else has their ids. That was wrong in three ways.

| source | has them | used |
| --- | --- | --- |
| the version log | until garbage collection takes its packs | Yes. A restore read only the parts that were newer than its catalog. If a manifest is lost, it now reads them all. With the packs of the rows too, nothing is lost, and it asks for nothing. |
| an older backup | if it was taken between the delete and the checkpoint | Yes. |
| a list under `removed/` | if it is over 8 KiB | Yes, unless it may be of a history that an earlier restore has abandoned. |
| a compacted segment of the history | for small deletes of earlier checkpoints | No. Only the manifest says where its blocks are. |
| a second copy of each manifest | always | Not built. It adds a PUT to every checkpoint, and data files have no second copy either. A store's own versioning does the same for all objects. |

A wrong id would remove a live row. So records count only if they are from between the same two restores as the manifest, and no id counts if they are more than the table has lost rows.

## What can't be known

Take two runs that differ only in which of two rows a small delete removes. Its marker has a random key, and its condition is stored nowhere, on purpose. Data files do not change until erasure.
So once the packs and the catalog's record have gone, the two stores differ only in what the checkpoint wrote. Without that, a restore sees the same in both, and would be wrong in one whichever row it removed.
The same holds for erased rows in a file that awaits garbage collection, once the file that replaced it is lost too.

The number of rows is known, so `restore` refuses. With `--accept-loss` it keeps the rows, since a user can delete them again, and says how many are back.
