# Packs on two of three stores

**The problem.** With S3's latency a pack's PUT is two thirds of the wait and most of the bill. Zonal storage is ten times as fast at a quarter
of the price, but is lost with its zone. [The page for operators](../docs/operating.md#pack-stores) says what was built; this one says why.

## Behind the store's interface

`packs.Stores.Over(main)` is a `store.Store` that sends keys under `packs/` elsewhere. The write path, reads, garbage collection, `verify` and `restore` use it unchanged.

Directory buckets list in no order. We could have changed garbage collection and the rollback check to walk whole listings, which would have cost
a cluster with one store more requests. The merged listing sorts instead, in passes of at most 100,000 keys, so `List` keeps its one meaning.

## Which two, and when the third

The key's checksum orders the stores, so a reader asks first where the writer did. The third is asked when a request outlasts the 95th percentile of the *middle* store.
A single estimate for all, as hedged reads have, would be pulled up by the one store that is slow.
That store needs no state of its own either: stores are sorted by how many of their requests are still running after the outcome was decided, and it is tried again when those end.
At most 16 such requests are left to finish, since cancelling one costs its connection.

In single runs of 15 s on a busy machine, at 1× on three nodes and 250 packs a second, a late third cost 521 requests a second for a p99 of 55 ms, and
three at once 750 for 45 ms. With 48 nodes, killing, freezing and slowing one store held writers for at most 92, 60 and 99 ms.

## Knowing a store

| option | why not |
| --- | --- |
| by its URL | Two URLs can lead to one bucket, and `up` may get other ports at each start. |
| an id object, checked beside each PUT | It doubles the requests, and is still not atomic. |
| **an id object, checked once a second** (and at each PUT by the bundled store) | Chosen. A wrong bucket that takes packs for a second is the same as that store being lost just after them, which we must survive anyway. No clock is needed for that. |

The id object is a rollback marker, so one listing tells ours from an empty bucket, another cluster's pack store and any main store, and another cluster refuses ours too.
Empty stores can be told apart only by writing, so a new list is tried with a scratch object before the catalog has it. A listing is followed by
another look at the id, or garbage collection could delete a stranger's packs.

## Empty, old and replaced stores

All three are one state in the catalog, "lacking". Nothing shows that a store has come back old, so every store that returns is taken to have.
One that no node saw away is not, so `replace` also looks for each tail's packs in the two stores that stay.
A lacking store counts for new packs, which it really has; refusing that would stop all writes if a second store failed. It does not count towards "not found",
it makes checkpoints come sooner, and it blocks the replacement of another. Copying its packs back would be more code than waiting for checkpoints, and no quicker.

A paused node can hold an old list for any time. So a node may send a pack of epoch E only if it read the list in E−1 or later, and the state ends
only when those epochs have closed and all tables are checkpointed past that moment. `spec/packs.pml` loses a pack without any one of those steps.
The same rule makes `pack-stores move` safe against a node that was only paused: one transaction changes the list and closes those epochs, and is refused if anything
was committed since the copying began. (Changing the list first and copying again afterwards lost writes if it was cut short between the two.) The rule costs a cluster with one store one read of the catalog an epoch on each node.

"Not found" needs all three stores, or two that are whole. Requiring three always would have turned a slow read during a zone's outage into an error, where it now goes on from the data file.

## What failed

The scratch object had a random name under `packs/00000000/`. Another starting node read its first letters as a revision in hexadecimal, and refused the catalog as rewound.
It is now named for position zero.

The SDK's S3 client adds 7 MB to the binary. It is used only to sign in to directory buckets.
A real process cannot be made to lose unsynced writes here, so the tests for power loss give a store an older copy of its disk, which is worse, and kill all nodes with it.
