# Overload: refuse less

## The problem

At five times the capacity, goodput was 57 to 75% of the best, and the backlog stayed. The guess was that requests queue too long before they are refused, and that earlier refusals would mend it.

## What we measured

Nodes had one core each and S3's latency, on a quiet machine, at `43e88c40`. Each row is one run.

| | offered | acknowledged | answers of 429 | normal after |
| --- | --- | --- | --- | --- |
| three nodes, just over their best | 17,000 | 15,300 at first, 14,200 in all | 0 | |
| three nodes, 5,333 connections each | 85,000 | 14,900 | 0 | 2 s |
| three nodes, twice a load of 9,000 for 30 s | 18,000 | 15,100 | 0 | 15 s |
| **one node, 15,000 connections** | 28,000 | **2,460,** of about 5,000 | 72,659 | 4 s |

**So the guess was wrong. A node that refuses no one keeps its rate, and it is the refusals that halve it.** By the CPU that the last run took, a refusal costs over half as much as a write.
To keep 90% while refusing four requests in five, one would have to cost a fortieth, which is less than its system calls.

## What changed

| cause | change |
| --- | --- |
| 8,192 waiting connections counted as a long queue, for their memory. But most had not been read, and held none. | Only requests of which some has been read count, and the bound grows with the node's memory. |
| The queue was a sorted list, and moving it took 15% of a collapsed node's CPU. | It is a heap. |
| A store that throttles GETs refuses them at random, so lookups took the dedup lookups and checkpoints with them. | The heaviest readers' places halve while it does. In virtual time, under a tenth of the writes' GETs are then refused. [On a real node](#readers-places-on-a-real-node) it first held light readers up too. |

**With many connections the target of 90% is still missed.** These runs had one node and 28,000 writes offered for 15 s, on a machine whose load average was 55 to 95. Each figure is one run, and the queue's two changes were not timed apart.

| connections | before | after |
| --- | --- | --- |
| 1,500, which is the best | | 4,851 |
| 10,000 | 2,786, with 54,632 refusals | 3,471 with 20,018; about 2,100 with 21,977 on a busier machine |
| 15,000 | 2,460 with 72,659, on the quiet machine | 3,449 with 32,848 |

The refusals that are left are of requests that have waited 3 s. A burst of 60 s was not timed.

## What failed

Over 2,048 waiting tokens are refused from 400 ms on, [in case they give up after a second](r5-impatient-crowds.md). By arithmetic that leaves a patient crowd, as in a peak day's burst, about 60% of the best rate.
So `4a505c71` began those refusals only once 16 clients had given up in quick succession. An impatient crowd then got only 92 refusals, and collapsed. We think that its first wave of handshakes leaves too few in the queue to count as a crowd.

| `make crowd CROWD_FLAGS='-run Three -flood 5s -patience 1s'`, once each | of the best rate, in the flood | timeouts |
| --- | --- | --- |
| before | 76% | 485 |
| with that change | 23% | 203,425 |
| with only the others | 102% | 346 |

It was taken back, so a patient crowd still pays for those refusals.

## Readers' places on a real node

One node ran behind a proxy that answers GETs with `SlowDown`, on an overloaded machine. Each figure is one run.

| the store | measure | no cut | the first form | now |
| --- | --- | --- | --- | --- |
| refuses 15% at random | lookups of a light token in 10 s, beside 16 slow streams of another | 2,909 (`4b71e2c3`) | 344 | 2,636 |
| | those streams that got 429 | 0 of 32 | 7 of 32 | 12 of 32 |
| takes 200 a second | GETs that it refused, under 40 lookups at once | 4,433 | | 657 |
| | lookups answered, and answers of 503 | 2,695 and 82 | | 1,717 and 0 |
| | the longest repeat of a write | 0.5 s | | 0.07 s |

The first form shrank the room and made the rest of it spare. But a read over HTTP gets spare room only after a wait, which the test's reads did not have. Now the room keeps its size, and only large holders must leave part of it free.
The cut still goes by places and not by GETs, so a token with many slow streams is refused although it reads little from the store.

## Not solved

- **Goodput does not rise under overload.** A write cost 0.19 to 0.22 ms of a node at every load that filled it. Packs and swaps are then large already, and the rest is each write's own parsing and system calls.
- More waiting clients than a node serves in 3 s must still be refused, at that cost.
- One node that got about 0.4 cores, with 15,000 clients and room for 15,904 connections, acknowledged nothing for 45 s. Clients timed out and reconnected as fast as it could close them. That was before these changes, and we did not stage it again.
- Reading the newest request first was not built. It makes more clients time out, and each of those costs about as much as a refusal.

## Pauses

`pause-all` and `pause-disks` freeze every part, or the catalog and the store, for 5 s. Five nodes at 1,500 writes a second, on a crowded machine, had their backlogs gone 2.4, 2.2 and 7.0 s after the ends of three of those, and evicted no one.
In the slow one a replay took 2 s and a catch-up 2 s more. The generator is not frozen.
