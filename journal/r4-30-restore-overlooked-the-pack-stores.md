# A restore overlooked the pack stores, and lost writes silently

**How it showed.** On a cluster with pack stores, `restore` exited 0 with 1 of 12 acknowledged rows if it had neither a backup nor `--pack-stores`.
With a backup and emptied pack stores it exited 0 with none of 12.

**The cause.** Only packs show the writes that came after a backup. Nothing in the main store said that the packs were elsewhere, and empty stores passed for ones without later packs.

**The fix.** Nodes note each new list of pack stores under `pack-moves/`, where a restore already looks. That covers replacements since the backup too.
If two of them are empty and nodes have run since the backup, the restore names that as a loss. It stops before it makes those stores the cluster's, so a second run is refused too.

It costs a LIST and a GET in each node's life, and a PUT for each list. That refusal does not list the other losses, which are printed with `--accept-loss`.

**The test.** The case `restore-overlooks-the-pack-stores`.

**What is left.** Two pack stores that are put back from snapshots, together with a lost catalog, still hide the writes that only they had, unless the third has a later pack.
An attack showed this (`restore-overlooks-two-old-pack-stores`, which is expected to fail). No restore can know it in general: a write is acknowledged once the catalog and two pack stores have it,
so until the next rollback marker, all that survives is the same as if it had never been sent. A marker does not help as it is, since its revision also rises without writes.
One that named the last stamp would narrow the silence to 2 s, but changes the markers' form, and was not tried. Closing it takes a PUT to the main store before each acknowledgment, which is what pack stores are there to spare.
