# A few scattered deletes took every node past 1 GiB

**How it showed.** A table had 240 million rows from 16 depots in mixed order, and the depots were deleted one after another. The node passed 1 GiB at the ninth delete.
With a memory limit, nodes died in turn and no checkpoint landed any more (`scattered-deletes-take-a-node-over-its-memory`).

**The cause.** The ids of each such delete take a bit for each row of the table, as much as those of all of them together. A checkpoint loaded all the tail's sets, merged them with the earlier lists
into one object, and held several copies of it. Every reader held each set of the tail, and each whole list.

**The fix.** Nothing holds more than one large set at a time. A checkpoint takes the tail's removals in batches of 4 MiB of ids, and a list of that size is never merged again.
Readers fold those lists, and the tail's batches, into one shared union, which the next read extends (`SharedSets.Union`). In the case the node now peaks at 598 MiB after fifteen deletes.

No format has changed, so this works before an upgrade is finished. A list that the release before has already merged stays as large as it is until its rows are erased.
The cost is speed: a node's first read of such a table fetches the full lists one after another, at up to 4 bytes for each deleted row, and so does a read of an earlier version whose union is not in memory.
Readers of different versions no longer share the parts of sets that overlap, so each such version takes up to a bit a row while it is read.

**A bug in that fix.** At first it also merged sets that do not overlap. `TestReadersShareTheIDsOfDeletedRows` then peaked at 444 to 536 MiB, where it had taken about 420 and allows 512.
Such sets now stay apart (`SharedSets.Gather`, `TestOnlySetsThatOverlapAreMerged`).

**Billions of rows.** The ids still take a bit for each row, and nothing bounded that. A delete, an engine's commit or an expiry is now refused if eight times its ids and three times those that await erasure
exceed the node's memory (`Scanner.checkRoom`), which is taken to be 1 GiB unless `GOMEMLIMIT` is more. The eight is from the peak for every other row of a billion, and the three is an estimate. Neither was run at that size.
The cost: a larger node needs that variable for such deletes, and a table at the bound takes no removal until its rows are erased. Removals that are checked at the same moment do not count each other.

**The tests.** The case, `TestARemovalWhoseIDsWouldNotFitIntoMemoryIsRefused`, `TestScatteredDeletesTakeAboutABitARowToCheckpointAndToRead`, `TestATailOfScatteredDeletesIsReadInAboutABitARow`, `TestAUnionGoesOnFromTheOneBefore`, and three planted bugs.
