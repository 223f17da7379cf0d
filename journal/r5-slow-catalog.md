# A slow disk under the catalog

A leader whose disk is clearly slower than a follower's hands over, and where none can, the nodes' timeouts follow the catalog's pace.

## The problem

With 500 ms added to each sync of the leader's disk, 35 of 500 writes a second landed, waits reached 48 s, and 7 healthy nodes were evicted. The same disk under a follower cost nothing.
etcd's leader syncs in the loop that also sends commits and answers reads, and its heartbeats still beat the election timeout.

## Handing over

| option | verdict |
| --- | --- |
| a shorter election timeout | It would have to be under 100 ms, which any busy machine misses. Not built. |
| etcd's histogram of its syncs | It is empty while idle, and counts a sync only once that has ended. Not built. |
| each member times a sync of one byte, ten times a second | Chosen. The work is the same on all, so the times can be compared. |

The leader goes by the third slowest of its last eight syncs, and an heir by the second slowest, 300 ms later. So a hiccup moves no leader, and nor does a disk that all members share.
The time travels in the standing that members already ask each other for. A member of an earlier release leaves it out, and is no heir.

The first form handed over 18 times in four minutes, among three members on one disk that were short of CPU. The leader's busy scheduler made its syncs seem
30 to 390 ms long, and that followed the role. Now the wait for the scheduler is taken off, the margin is 50 ms and not 25, and for a minute a former leader counts as no quicker than it was.

Six nodes, 300 writes a second, one run each, on 32 cores with a load average above 100:

| sync | longest wait | p50 and p99 from 5 s on | before the fault | evictions |
| --- | --- | --- | --- | --- |
| 500 ms | 2.5 s | 0.15 and 0.30 s | 0.13 and 0.17 s | 0 |
| 100 ms | 1.7 s | 0.14 and 0.22 s | 0.15 and 0.20 s | 0 |

## Waiting

Nodes do not move the leader of a user's own etcd, which may serve others. One stock member with syncs of 600 ms, 100 writes a second, 3,500 in all.
Each row adds to the one above, and is one run unless it has two figures.

| change | never acknowledged | over 15 s | evictions |
| --- | --- | --- | --- |
| none | 2,859 | 2,864 | 0, since no heartbeat got through |
| a heartbeat gets 2.5 s after one has overrun, and a swap four times the last heartbeat | 94 | 1,403 | 1 |
| every call gets six average heartbeats, a connection that answers is not closed, and a crawling round trip counts little against a peer | 1,103 | 1,308 | 0 |
| no compaction while the catalog is slow | 24 | 1,098 | 3 |
| a node in doubt of the catalog waits 8 s for each call | 0; 0 | 2; 387 | 0; 0 |

The wrong guess was that a call takes about one sync. It takes from one to six, since etcd's database syncs twice for each commit and holds a lock meanwhile.
A compaction forces several such commits, and took up to 6 s. The nodes asked for one every 5 s.

A stall of 3 s puts a node in doubt, and it then needs several answers in a row. Its heartbeats are not sent meanwhile, so it never learned the pace.
Those nodes stayed stuck while luckier ones recovered and evicted them.

## A compaction as the disk turns slow

Heartbeats take seconds to show a slow disk, and a compaction in that time put all nodes in doubt. Since [lanes](r5-lanes.md) they then replay the last packs,
which took 12 s with syncs of 600 ms, and 17 s with 900. The wrong guess was that nodes took that replay over from each other: in three runs none did. It is just many calls in a row.

So a node now times a write before each compaction, and puts that off if the write takes 250 ms. Before, the case had 0, 1,022 and 2,558 writes over 15 s, at a load average of 150 to 230.
After, four runs had none, and the longest wait was 9.8 s. But the load average had fallen to about 30 by their ends, so that comparison is weak.

## The first compaction was never put off

The case later failed in CI with 438 writes never acknowledged. A compaction can be put off for two minutes since the last, but a node that had made none counted from the year 1.
So its first was forced, and in the case that often fell just after the disk had turned slow. The two minutes now count from when the node got the job.

| | runs | with waits over 15 s | with writes never acknowledged |
| --- | --- | --- | --- |
| before | 8 | 5 | 1 |
| after | 12 | 0; the longest wait was 8.3 s | 0 |

Both sets ran side by side among themselves, at a load average of about 40.

## Still open

Any other stall of 3 s on so slow a disk still puts nodes in doubt, and writes then wait over 15 s. The case keeps that limit, and only that failure of it is excused.
