# Writes and deletes got 409 after a restore that lost nothing

**How it showed.** The nodes were killed in the middle of a delete with a `Turntable-Generation`, and the catalog was moved by a backup and a restore. The repeat got 409, though no one had altered the table.

**The cause.** The restore [must take that delete for a lost version](r4-30-restore-asks-without-cause.md), so it gives the table a new generation to stop readers. That stopped writers too.

**The fix.** If a table can have lost only writes and deletes, the restore notes in a setting that the new generation stands for the former one (`table.Renewal`). A node reads that when a write or a delete finds its generation over,
and takes the request to name the new one. The holder judges it as any other, so it lands in no later generation, and a 409 is still final. Readers get 409 as before.

**What still gets 409,** because letting it in could cost rows, and the 409 costs none:

- A delete after a restore that may have lost writes. Its client may be deleting rows that it believes to have replaced (`http-delete-beside-a-lost-write-gets-a-conflict`). A crash under load usually leads to such a restore.
- A delete by version, or of rejects. The numbers of lost versions are given to new ones.
- An alteration, and any request to a table that has lost an object, an engine's commit, an alteration or its name.

**The tests.** `http-delete-across-a-move-gets-a-conflict`, `holds-a-renewed-generation-admits-only-what-is-safe` and `TestARestoreSaysWhichRequestsOfTheFormerGenerationMayGoOn`.

**The cost.** There is one small setting for each such table, which earlier builds pass over. A request whose generation is over makes one more read of the catalog.
A writer is no longer told by a 409 that writes may have been lost. Both clients sent the write again on that answer anyway.

**The attack.** An engineer who did not write the fix found no way to land a request twice, in other columns, or on other rows. But a second restore, from a better backup, could give a table its former generation back and keep the note.
A node that read the note then refused writes with the table's own generation. A restore now drops a note that is not of the generation which it finds (`TestARestoreThatGoesBackOnARenewalDropsItsNote`).
