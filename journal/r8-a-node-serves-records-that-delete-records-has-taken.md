# A node served records that DeleteRecords had taken

**Found by** the test of clients. After a purge and a checkpoint, two nodes of three gave the old start for up to 10 s.

**Cause.** A node keeps a start until its view has a newer expiry. A view that is made from a manifest took that version from the removed rows, and this purge had moved the start without removing any.

**Fix.** Such a view takes the manifest's own version, if the table has had any expiry. That costs one more working out of the start.

**Test.** `a-node-serves-records-that-delete-records-has-taken`.
