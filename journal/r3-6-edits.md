# One version that adds and removes rows

An outside engine's commit must become one version, exactly once, beside depots that never stop. It may add rows, remove rows
that it saw minutes ago, or both, and it may be far larger than a node's memory. The code is `remove.Edit`.

## Where the rows go

| option | why not |
| --- | --- |
| One batch, as a write has | It must fit in memory, and readers fetch a batch whole. |
| A list of files in each `table.Write` | Every reader of a write would learn a second shape, and a clean write would carry the field. |
| Finished data files | Their rows carry their version and ids, which are known only in the turn. |
| **Parts: ordinary writes after the named one** | Chosen. Each has a name that follows from the commit's, so scans, checkpoints, the dedup index and restores needed no new case. The history folds them into one write. |

Scans and `Record.Of` asked for a record's kind before they took its writes, and no longer do. The Iceberg publication
already showed new rows in an `append` and removed ones in a `delete` after it. But a query of that `append` got both forms of a row, and after a plain delete a state that never was.
Position deletes of its own would double the cost of a load, and putting the `delete` first shows neither form. So it lists a manifest of deletes that does not exist, which only incremental reads never open.

Parts are not packs. A pack must land within three epochs, a minute at worst, and a pack named after a later epoch would look to the
rollback guard like a catalog that has gone back in time. So parts lie under their table's prefix, named 16 epochs ahead, and never
share an uploader or a zonal store with depots. The price is one rule in garbage collection, which reads a table's tail before it deletes a part.
The epoch is chosen before the commit asks whether its name has landed. Chosen at the first upload, a slow repeat could have outlived the memory of that name.

## Who declares a conflict

The first idea was a new outcome from the holder. But the holder forgets removals at each checkpoint, so for a pinned view it can rarely tell,
and the origin needs the rule anyway. Now the holder only says "outdated", as for deletes, and sends no swap. The origin looks at the
table, and if a row is gone it asks the holder whether its own name took it. Rows never come back, so that answer is final.

The engine's own version is not used at all. Its ids are foreign input, and one look at the newest version both checks them and brings them up to date.

## An insert of 1 GiB

22.4 million rows of random text in 224 parts, on three nodes of one busy machine with no imitated latency, while the same table took 300 writes a second.
An Iceberg load was made right after it. These are single runs.

| | before | during the upload (18 s) | during its checkpoint (17 s) |
| --- | --- | --- | --- |
| p99 of a write, at first | 12 ms | 18 ms | 255 ms |
| once the bundled store synced large objects every 8 MiB | 10 ms | 19 ms | 20 ms |

So depots do pay about 10 ms at p99 here, where one disk holds the store and the catalog. The node that took the commit peaked at 100 MiB, and the
one that published it at 443 MiB. That load took 16 s, since it copies what no checkpoint has converted yet; the next took 24 ms.

A version is never split between data files, so this made one file of 1 GiB, and erasing a row from it rewrites all of it. That is the reason for the bound of 2 GiB.
