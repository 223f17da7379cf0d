# Where a lookup runs

## The problem

[The index in memory](r7-an-index-in-memory.md) takes 3 GB after an hour of the peak day, and the last minute's rows take 0.9 GB. A node that serves lookups also fetches and indexes every new row, which a profile on twelve machines put at 0.2 cores.
And a node that has just started has no index. A rolling restart gives each node 20 s, and its 417 lookups a second would make 3,900 GETs a second until it had one.

## Getting an index

| | CPU for 900 million rows | time | requests | |
| --- | --- | --- | --- | --- |
| Make it from the files (`BenchmarkIndex`) | 93 to 113 s | at least 23 s on four cores | 16,000 GETs, of 7.4 GB | Too slow for a restart. It is what is left when all nodes have been down. |
| **Copy it from a peer** (`BenchmarkCopyRun`) | 12 to 14 s, for both ends | 8, 8 and 14 s, at 390, 368 and 207 MB/s | none | The copy crosses a zone, for $0.06. |
| Keep it in the store (not built) | about as a copy | about as a copy | 215 GETs | It would also help after an outage. But it is a new stored form, which erasure, garbage collection, backups and mirrors must all know. |

The times are worked out from runs of a few seconds on a busy machine. Meanwhile the node passes its lookups to one that has the index, so forwarding was needed whichever design won.

## The designs

All three were built on the same forwarding, and differ in which nodes make themselves *finders*. The two that lost are in `67cc2f85`, with the script `test/where.py`.

- **Every node.** A node forwards only while it lacks the index.
- **One in each zone,** and at least three.
- **The table's owner and its standby.**

Nine nodes in three zones took 4,000 writes and 800 lookups a second, on S3 latency, with no followers and a hot table of about 7 million rows. These are single runs on a crowded machine, so only the counts say anything.

| | finders | nodes' cores | bytes a write between nodes | from and to the catalog | rows and lookups between zones |
| --- | --- | --- | --- | --- | --- |
| every node | 9 | 3.03 | 2,553 | 684 | 356 |
| one in each zone | 3 | 2.75 | 1,562 | 352 | 369 |
| owner and standby | 2 | 2.84 | 1,417 | 434 | 291 |

**The waits were not compared.** Lookups took 22 / 184, 141 / over 10,000 and 30 / 670 ms at p50 / p99 in those runs, and writers' medians of 83, 166 and 95 show how the crowding differed. In the second, 233 lookups failed.
That design took 20 / 193 ms with no failure in another run, on cores that were not fixed. So it may suffer more on starved machines, where one slow finder holds up a third of the lookups.
Its one run with a killed finder was as crowded, and 709 lookups failed. Three runs of each design on a quiet machine, with and without a kill, all passed the time that we had allowed them, and gave no figures.

What is known about a lost finder is from tests. In virtual time a silent one costs a lookup at most 130 ms, and twelve nodes restart 20 s apart without a lookup that lacks the index.
On real processes, no lookup of `holds-finders-answer-through-restarts` failed or was stale through a pause, a kill and a drain.

## The choice

**One in each zone,** by the counts and the memory. Three nodes need the memory and not twelve, and no lookup crosses a zone. The owner would add all lookups to its checkpoints, and lose both at once. Two restarts in a row would leave that design without an index.

**It does not lower the peak day's bill.** Relays already bring a row to each zone once. And there every node has a follower of the whole hot table, so it fetches every row whether or not it runs lookups.

The client's node checks the token and holds the client's place, and the finder is told only a hash of the token, by which clients take turns. The finder reads the catalog after the lookup has come, so it sees every write that was acknowledged before.
A query is sent only if it comes back the same from the message. So a field that queries gain later can't be lost on the way: such reads stay with their node until the message has it.

## What failed

- **To ask a second finder after 100 ms doubled the load** just when the finders were slow. A node now does so only if the first has answered nothing for that long.
- **Lookups without an index can use up the store's allowance** that the making of the index needs. They now get 64 requests in flight on each node while it is being made, and 429 beyond that. This was reasoned, and is tested only in virtual time.
- A finder's role first went by a hash alone. It would then go back to a restarted node, which has no index, so a finder now keeps it.
- **A finder's queue was first come, first served.** A client that gives up frees its place at its own node, while the finder goes on. So one token's impatient, slow lookups filled the queue, and 112 of another token's 221 lookups got 429.
  4b71e2c3 refused none. The queue now keeps room for tokens that hold little, and none of 248 was refused.
- **A finder opened a read before it saw that it was no lookup.** In a keyed table of 4.5 million keys, `eq` on a boolean then took 0.68 s at the median, beside 0.31 for the same rows by `ge`. It now declines before it reads keys: 0.28 and 0.31.

## On twelve machines

**Three finders did not carry the peak day, on machines that no build was able to use.** A finder was first allowed 400 lookups a second for each core, which gave three. In two runs of [the whole load](r7-the-peak-day-after-the-small-changes.md), 44 and 47% of the lookups failed, and the others took seconds.
All nodes' places for reads were full of lookups that waited for a finder. One of the three was on a host that withheld 40% of its CPU, and we think that the others' lookups kept giving way to their writes. With the index on every node, on other machines, hardly any had failed. But that earlier build also fell behind on these, so the runs don't show that three are too few.

So a finder now gets 50 a second for each core. A light load still has one in each zone, and the peak day makes every node a finder. A node that has just started still forwards until it has copied the index. No number between the two was tried.

## What a finder costs

Eight nodes' profiles at the whole load, with every node a finder, give **0.33 ms for a lookup, and 0.17 cores for being a finder** at all: fetching the rows into the cache, indexing them, and making runs. A finder also has 1 GB of recent rows, and 2.8 GB of index after an hour.
So all 5,000 lookups a second take 1.7 cores, in a table of a few minutes. A finder now gets 150 a second for each core, and each zone has as many, which makes six. Each then spends 0.45 cores, or 0.7 while its neighbour is slow.
Three would do by that count, but a slow one's lookups would all leave its zone. The six nodes that are spared are meant to be the holders, the uploaders and the hot owner.

**The first run of that on twelve machines had two faults.** All four holders had some hot table and so ran no lookups, which left one finder in each zone with 1,667 a second. They carried that, but for 10 s in which 2% were refused. Only the table's own holder is now spared.
And the backlog after a slow moment made three more nodes finders, each of which copied the index. The number now goes by the rate over 20 s.
