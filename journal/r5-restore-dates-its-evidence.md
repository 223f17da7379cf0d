# A restore dates its evidence, and asks for the time that it can't know

Three ways in which `restore` exited 0 with rows missing were one: without the catalog, an old snapshot of a store looks like the store of a cluster that stopped then.

## The problem

Three cases showed it: an old main store beside newer pack stores (10 of 20 rows), an old main store that names no pack stores (1 of 21), and two old pack stores (1 of 2).
In the last two, what is left is exactly what a cluster would leave that failed earlier. No reading of the stores can tell them apart.

## Options

| option | why, or why not |
| --- | --- |
| A guard for each: copy markers to the pack stores, demand `--pack-stores none`, name the last stamp in markers | Three mechanisms, and a plain old main store passes them all. Not built. |
| Always demand the time of the failure | One rule, but it asks in the commonest case too, where only the catalog is lost and the store never stopped. Not built. |
| Demand it only if the nodes did not stop cleanly | A snapshot is often taken just after a clean stop, before a move. Not built. |
| **Demand it unless something vouches for the store** | Chosen. |

A catalog that is up to date vouches, since it names whatever the store lacks. So does a store that has been running since it took its newest marker: a disk is swapped only across a restart, which nodes already rely on.
Only the bundled store can say that, so on S3 a lost catalog always needs `--failed-at` or `--accept-loss`. A local cluster's directory is taken as it is, because `restore` starts those stores itself.

The main store is dated by its markers. An idle cluster stored nothing in its pack stores, so one node now writes their `main-store/` notes again every 2 s. That is 1.5 PUTs a second, and no new kind of object.
It does so only while the catalog answers. If two pack stores come back old under running nodes, the notes are fresh again, so the list in `pack-moves/` now also names a pack that nodes have found missing.

## What failed

- The first thought was to compare the store's uptime with the marker's age. Ages are in whole seconds, so a cluster that had run for a second would be doubted. The store compares the two itself.
- That question first went with a HEAD, whose headers our client never looks at. Every restore into an empty catalog was refused, which three old cases showed at once.
- At first that list said only that some pack was missing. A restore was then refused although the pack had been put back, as an old case showed.
- An accepted doubt first marked the restore as one that had given something up. Every rehearsal then looked used, and another old case failed.
- A running store may still be one that the cluster has moved away from. So its word counts for an hour only. That figure is a judgment.

## What can't be known

- A snapshot from the last 10 s before `--failed-at`. Markers come every 2 s, and after 6 s if their node has died.
- Anything, if the time given is too early. Evidence that is later than it is not refused, since an operator may know only a lower bound.
- A bundled store that the cluster left less than an hour ago, and that still runs, if no time is given. `restore-after-one-on-a-copy-ignores-the-log` begins so.
