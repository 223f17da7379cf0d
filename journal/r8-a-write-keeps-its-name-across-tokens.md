# A write keeps its name across tokens

**Found by** the trial as a data engineer. An admin finished a depot's `load`, and 187,192 of 300,000 rows landed twice. An outbox doubled a batch after its token's column was renamed, and so did a producer that moved from a plain token to a JWT with `where`.

**The cause.** A confined token's names are stored under a digest of its column's name and value. So the same write had another name under each token.

**The fix** (httpapi/twins.go). Names are stored as before, so no format changes and those of 57518ada are still found. Before a write is submitted, the holder is asked for its *twins*: its names in the other spaces in which its rows could have been written.
Those are the plain space, the spaces of the column's earlier names, and that of each confining column in which all its rows have one value.

- Another's twin counts only with the same body, and is asked for only after the rows have passed the token's `where`. So a confined token can learn nothing but that its own write has landed.
- A twin under an earlier name of the token's own column counts like its own name. Its notes of loads follow too.
- A series that another has begun is refused at its first write, with `other_token`. A note in the store lists who has begun a series, since rows don't show a bound token.

| option | verdict |
| --- | --- |
| Scope by the value alone | Mends the rename only, and loses the names that are stored. |
| One space for all, and a token's own only on a collision | York could use up a plain token's numbers, and nobody could tell its own reused name from another's. |
| A second entry in the dedup index, without the space | The only one that is atomic, and it needs no question. But it changes the holder, replays, runs and repairs, needs a format, and knows no stored name. Not built. |
| A header by which a client calls its write a repeat | Free, but a client that has crashed may not know, and plain HTTP would go on doubling. |
| Let an admin carry on a depot's series | The first plan. But the depot may then correct its file and run again, and can't be told that a piece differs without learning of another's names. |
| **Ask for twins** | Chosen. |

**Cost,** for a confined token's keyed writes, on three nodes with 25 ms to the store and 5 ms to the catalog. These are two alternating runs each, on a machine with a load of about 70.

| | before | now |
| --- | --- | --- |
| one write at a time, median | 48.5 and 43.2 ms | 51.3 and 50.5 ms |
| twelve clients with bundles of 500, writes a second | 83,700 and 74,500 | 51,200 and 37,800 |

A cluster in which no writing token has `where` without a producer asks nothing, and `BenchmarkWrite` has its 21 allocations as before. The first write of a series costs one GET, and under a limited token one PUT.

**What is left.** A first attempt that is still under way is not seen. A node that has started since the last token of a column went, or has yet to hear of the first, does not ask for that column.
A bound token's keys stay its producer's own, as documented: a question would cost every such write as much as above.

**The tests** are test/signin/names_test.go, which tries each pair of six kinds of token with four forms of name, `load-doubles-rows-when-an-admin-finishes-a-depots-load` and `an-outbox-doubles-a-batch-after-a-column-is-renamed`.

**What a plain token pays,** as the test of this fix measured it on three nodes of a busy machine. 30,000 keyed writes of one row, in bundles, took the nodes 1.69 s of CPU without a confined token (57518ada: 1.67 s).
With one confined token of their column they took 2.28 and 2.87 s (57518ada: 0.82 and 1.32 s, once warm). Those are single runs.
