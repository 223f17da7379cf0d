# Noticing an older catalog, and restoring one

## Noticing

**Problem.** A catalog put back from an old copy looks healthy. Nodes would give out its versions a second time, and clean-up
would delete the newer objects, which may be the only way back.

| evidence in the store | cost | what it misses |
| --- | --- | --- |
| The epoch in objects' names | none | up to 30 s |
| An object after each swap | doubles the PUTs | nothing, if the writer waits for it |
| An object every 2 s, from one node | 43,000 PUTs and as many listings a day | up to 2 s |
| The catalog's revision in each pack's name | 13 bytes a write | the swaps after the last upload; packs are soon deleted |

We use the last two. Names sort by epoch and revision, so one listing that starts after the catalog's own position finds any
evidence against it. A watermark also holds the cluster's id, which catches an empty catalog, and two clusters given one bucket.

Running nodes need no store for this. Every call is linearizable, so an answer with a lower revision than one already seen proves
a rewind, and the client then fails every call until the node is restarted. It does not recover when the revision catches up: on a
shared etcd others' writes would make it do so. A swap that is itself the first call can land in the old catalog, but is not acknowledged.

We first compared the two only when a node started. An independent check restarted the store on an empty directory under running nodes,
which acknowledged 641 writes into it in 8 s. Now each node fetches one fixed object every second, and refuses while the store says that it
is gone. That narrowed the window to about a second, in which the same check lost 13 writes. So each PUT now also names that object in a header, and
the bundled store refuses the PUT if the object is gone. With any other store the second remains.

**Limits.** A node cannot start while the store is down. An etcd restored with a bumped revision is noticed only if it is an epoch behind.

## Restoring

**Problem.** Clean-up deletes the packs that a backup refers to within minutes, and its merged files some 20 minutes after they
are replaced. An etcd snapshot is therefore useless almost at once.

| option | against it |
| --- | --- |
| Copy all that the backup refers to | A copy of all the data, each time. |
| Pin those objects against clean-up | More state for clean-up to get right, space that grows with each backup, and a restore still loses everything since. |
| **Roll forward to the newest manifest in the store** | No going back in time. Each manifest must carry the schema. |

Clean-up deletes only what a newer manifest has replaced, and a manifest describes a table completely. Even one that never landed is
true, since it was made from versions that had. So the loss is bounded by the time between checkpoints, and not by the backup's age;
tables made after the backup come back too, and a restore works with no backup at all.

Two traps, both seen while reading upkeep and now held by tests:

- Upkeep takes a tail of exactly one record to be the checkpoint's own. A restored tail of one *append* would have lost its pack. So
  `restore` adds the checkpoint's version itself.
- A backup from before an earlier restore can hold a history that was abandoned. Its records are used only if their tickets join up
  with the manifest's and their packs exist.

The epoch jumps by only three, enough to close all old uploads, because write names expire by epochs. Incarnations restart at a million
times the new epoch, which needs no record of those that were issued after the backup.

Not measured: a restore of 400 busy tables. It reads every manifest still in the store.
