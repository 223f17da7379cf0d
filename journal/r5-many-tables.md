# Many tables: listed, idle, quiet and cold

Unless said, each figure is from one run on a crowded machine, with three nodes and one catalog member. Few of the 100,000 tables had ever been written to.

## Listing

The list read all heads, 63 to a call and one call after another, within 4 s. Now one atomic read gives the names and ids. Tables are then described 504 at a time, in eight calls side by side, and streamed.
The list of dropped tables reads only the roots that have no name.

| 100,000 tables, three tries each | before | after |
| --- | --- | --- |
| a page of 100 | | 32 to 47 ms |
| a page of 1,000 | | 48 to 51 ms |
| the whole list | 503 after 4 s | 2.3 to 2.9 s |
| dropped tables | 503 after 4 s | 0.46 to 0.59 s |

The clients don't join pages to make the whole list. A table that is renamed meanwhile could be missed, and older nodes refuse `limit`.

## Idle tables

Each table's head was read three times an epoch: by its owner, its standby and the garbage collector. Each owner also looked at all its tables ten times a second.
Now each asks only whether there is a newer version, which etcd answers from its index, and a tick looks at the tables that have stirred.

| cores | nodes together | etcd |
| --- | --- | --- |
| before, in the first minute after a short load | 0.46 | 0.46 |
| after, in the first minute after a start | 0.12 | 0.27 |
| after, in minutes three to six | 0.06 to 0.07 | 0.20 to 0.21 |

**The target of 0.1 core is missed.** etcd still answers 10,000 questions a second, at up to 20 µs each, where 5 to 8 had been guessed.
The next step is to ask nothing for each table. A record for each swap would say which tables have moved. A scan of all keys by revision would too, but every node would pay for every tail.
Tables with a retention rule are still read in every epoch.

[A fourth way](r5-catalog-load.md#idle-tables) came later. Three shorter ways were weighed, and none was built.

| way | why not |
| --- | --- |
| Ask nothing while a group's head stands still. | It meets the target only where no table at all is written. |
| Ask only in every tenth epoch. | The owner's question is how it learns of a new retention rule or a delete, which is promised within an epoch. Slowing only the standby and the collector would leave about 0.11 core, by arithmetic. |
| Have the first swap after a checkpoint touch one of a few hundred keys, each for a range of tables. | It is exact, and looks best. But garbage collection's safety would rest on every swap, replay and restore doing so. |

## Quiet tables

`TestCostOfTheHarrowgateLoad` runs the real scheduler and collector for 80 minutes of virtual time, on a store that only counts. Both runs counted each checkpoint's spare.

| 10,000 tables, 3,000 writes/s | before | short tails age eight times more slowly | ten times, as now |
| --- | --- | --- | --- |
| PUTs a second | 199.2 | 39.5 | 34.9 |
| a month of those | $2,580 | $512 | $452 |
| most writes in tails | 110,000 | 418,000 | 485,000 |

The step to ten is the same trade taken further, for the target of $500, and no new saving. It is one run, beside one of eight times that gave 39.5 again.

That leaves out the saved heads of resting tables, which are at most two PUTs a second, or $26. It also has no peer cache or catalog to fill, and tails age faster once either is 60% full.
By arithmetic, three nodes of 1 GiB are near that at this load, so they may gain nothing from the last step. The other price is that packs stay for up to 50 minutes, so a restore has more log to read. Neither that nor a takeover with such tails was timed.

- The delay goes by the highest table id, and not by how many tables have tails. Owners, standbys and the collector must agree, or the collector saves each tail that it thinks is stuck, at a PUT each.
- One object for many tables' checkpoints would save more. It was not built: erasure would have to rewrite shared objects, and engines' keys are confined to one table's prefix.
- A sweep for replaced files reads every table's manifest, which by arithmetic is 333 GETs a second for 100,000. So sweeps become rarer too.

## Cold tables

A named write asks which tables have had its table's name. The answer was cached, but the question was not shared. So when a load began, every write asked for itself, 16 at a time, until its table's first answer had got through that queue.
Now more than four misses at once are read in batches of 60 tables, and so are columns.

Six nodes with cloud latency went from idle to 30,000 writes/s on 400 new tables, with new connections. The runs alternated on a machine of their own.

| p99 in seconds 1 to 4, in ms | before | with batches |
| --- | --- | --- |
| run 1, while the machine's host was overloaded | 8,028, 10,682, 11,862, 11,993 | 2,621, 2,376, 2,343, 1,974 |
| run 2 | 1,360, 631, 442, 210 | 561, 189, 1,802, 594 |
| run 3 | 1,925, 2,900, 1,851, 1,180 | 401, 137, 557, 291 |
| calls to the catalog a second, in runs 2 and 3 | 2,755; 2,978 | 1,094; 1,154 |

**The target of 250 ms in every second after the first is missed.** The rush is over within a second, but the third second has a new peak, whose cause is not known.
The same load again on the warm cluster had none. The hot tables' first checkpoints fall there, and the heaps are still growing. Runs with 10,000 tables were cut off before they had a result.
