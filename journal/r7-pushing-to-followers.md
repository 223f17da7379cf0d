# Pushing new rows to followers

**Problem.** A node asked the catalog for its followers ten times a second, so a row reached them 55 to 70 ms after its acknowledgment. s2-lite's followers have a record when its writer does.
And one core made all of a table's feeds, at over 1 µs a row, so three queries of the hot table on one node would have fallen behind for good.

The roofline is about 2 ms. The holder tells the follower's node when it tells the origin, perhaps through one relay, and the rows take one round trip to a peer.

## What changed

`catalog.Watch` brings each swap's records from its holder. It also asks the catalog every 100 ms, which shows a new holder, or that the node is cut off. At format 6 it only does that.
The rule on stamps is the same as before: a version goes out once its anchor is stamped. Requests for stamps are shared and paced, since there may now be hundreds of rounds a second.

**A send costs the same for one row as for a thousand.** With 5,000 followers of a table that has 100 versions a second, sending each at once would be ten times the work of polling.

| option | against it |
| --- | --- |
| A fixed pause between sends | It is either too long for a few followers, or too short for thousands. |
| A pause that grows with the node's followers | Thousands on quiet tables would slow the one follower of a busy table. |
| **A budget of sends for the node. A table that finds it spent gathers for 100 ms.** | Under a crowd the delay jumps, and does not rise smoothly. |

Only a test in virtual time shows the budget at work. We did not repeat the runs with 5,000 followers.

**New versions are cut into pieces** of about 2,048 rows for each feed. A table has one core for those, and borrows others from half of the node's.

## Measured

Twelve nodes in three zones shared 16 quiet cores, with S3's latency, 10,000 writes a second, a follower of all of the hot table on each node, and 100 others. There were three alternating runs of 18 s, and every answer was checked.

| ms | acknowledgment to follower, p50 | p99 | the writers' p50 | their p99 |
| --- | --- | --- | --- | --- |
| before this round's work on reads and tails | 65, 60, 62 | 144, 116, 120 | 82, 79, 80 | 301, 241, 198 |
| now, but polling, and without relays | 60, 58, 59 | 115, 109, 112 | 81, 76, 78 | 193, 217, 204 |
| **now** | **3.7, 3.2, 3.6** | **16, 24, 19** | 76, 76, 78 | 212, 293, 213 |
| now, with no followers | | | 75, 74, 75 | 228, 258, 225 |

Followers add 1 to 3 ms to the writers' median. The p99 varies more between runs than between rows, so **these runs can't show whether it rises by under a tenth.** A write cost the nodes 0.82 to 0.84 ms of CPU with pushes, and 0.81 to 0.82 with polls.
On twelve machines at the whole load, the one run that has this ended in a collapse, and its followers' median was 113 ms over all of it. We have no figure for its good minutes.

| `BenchmarkFeeds`, ns for each row of the table | one core | four more |
| --- | --- | --- |
| one query, a version at a time | 924, 853, 794 | |
| three queries | 2,340, 2,169, 2,152 | 1,506, 1,530, 1,370 |
| one query, half a second behind | 834, 787, 782 | 366, 304, 308 |

## Kafka's consumers miss the 10 ms

On three nodes with three groups, a record's median from its write's start, less the writers' median, was 19, 19 and 21 ms with polls, and **14, 16 and 15** with pushes.
An answer must have every write and delete that was acknowledged before its fetch came, so each fetch needs a call to the catalog, which took at least 5 ms here. A fetch that comes during another's call waits for the next, and its chunk is made only after that.
A consumer of a busy table is therefore nearly always waiting for such a call. Overlapping the calls, and making the chunk meanwhile, should save a few milliseconds. To answer without the call would weaken the promise. We tried neither.

## Pushes made classic turns slower at first

With classic turns no version is foreseen, so a follower needs a stamp, and a node asks for one at most each 100 ms. A pushed version began that wait at once, and those that landed meanwhile then waited for the next stamp, although the first covered them.
On six nodes of a busy host, the median from acknowledgment to follower was 147 and 146 ms, against 50 with polls. A pushed record now carries its revision as its anchor, and the hub sends those that a stamp covers before it waits again. That gave 49.

## What failed

**Encoding a lagging follower's rows on spare cores** (84a9e142). Its own goroutine decoded and sent, and up to three copies of its batches were encoded aside.
That took 851, 862 and 781 ns a row, against 704, 672 and 627 on one core, so it was taken out. Decoding is over half of the work, and the copies and hand-overs seem to cost more than the rest saves.
One core therefore still bounds catching up: five to six times the hot table's rate on that machine, without the sending, and less on a slow one. Reading whole row groups side by side is the next thing to try.
