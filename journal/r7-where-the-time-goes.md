# Where the time goes on the peak day

## The question

One machine of 32 cores makes a third of the peak day, and the hot table's uploader, holder and owner and the catalog don't shrink with more nodes. So only separate machines can say this:
**with the whole load, as the target has it, which stage of a write's wait is furthest from its limit, and what gives way first?**

**The whole load is not held for two minutes.** Lookups are overloaded within 10 s, and then the hot group's swaps can't keep up. **The writes alone are held for ten minutes,** at a median of three times the limit, until the catalog has grown too slow.

## The runs

[The rig](r7-a-rig-for-separate-machines.md) ran on 35 virtual machines: twelve nodes of eight cores in three zones, three catalog members and eight generators of eight cores, and twelve stores of two. Nodes had default settings, and so 8 GiB.
The build was `4e78ee6a`, and for the last run `a22a20de`, which differs only in the rig. Neither has any work on speed since `4b71e2c3`. No fault was played. **Each row is one run,** after 30 s of warm-up. Seconds count from the start of that, and minutes from its end.

| run | load | measured for | p50 / p99 of all that time | what ended it | check |
| --- | --- | --- | --- | --- | --- |
| 1 | whole | 183 s | 10 s / 69 s | Behind for good from about the 90th second. One node's host withheld half of its CPU throughout. | No write was wrong. Three followers had not caught up 15 s after the end. |
| 2 | whole, with the three worst machines replaced | 173 s | 10 s / 67 s | Behind for good from about the 80th second. | held, for 86 million rows |
| 3 | writes alone | 429 s | 217 ms / 70 s | **The rig's store** refused writes after five minutes. Until then: 170 / 901 ms. | held, for 164 million rows |
| 4 | writes alone, with one copy in the store | 720 s | 277 ms / 62 s | The catalog, in the eleventh minute. | **Not finished:** two of eight generators found nothing wrong, and six gave up on the catalog's 503s. |

We lost the first run's merged report by replacing its machine too early. Its figures are from its printed text.

## The table

Pairs are the typical request and the slowest 1%, in ms. The left column is the whole load's best minute, and the others are of run 4.

| | limit | whole load, run 2, first minute | writes alone, first two minutes | writes alone, ten minutes |
| --- | --- | --- | --- | --- |
| **a write's wait** | **70 / 98** | **1,237 / 14,287** | **143 / 541** | **223 / 8,716** |
| the same at 90% | 85 | 4,522 | 252 | 1,368 |
| of it, inside the cluster | 68 / 96 | 424 / 4,627 | 138 / 559 | 210 / 2,015 |
| origin's queue | 0 | 2 / 96 | 1 / 7 | 1 / 14 |
| wait for a pack | 0 | 5 / 150 | 4 / 10 | 4 / 12 |
| PUT, until a copy is durable | 57 / 85 | 97 / 608 | 71 / 174 | 73 / 242 |
| relay to the holder † | 1 | 20 / 964 | 53 / 85 | 61 / 133 |
| earlier convoys | 0 | 0 / 170 | 0 / 64 | 0 / 68 |
| dedup lookups | 0 | 0 / 122 | 0 / 92 | 0 / 123 |
| **wait for the next swap** | 0 | **35 / 2,017** | 8 / 172 | **20 / 1,239** |
| **swap** | 9 | 46 / 252 | 21 / 135 | 41 / 287 |
| wait for a stamp | 0 | 39 / 309 | 0 / 165 | 0 / 350 |
| one garbage collection of a node | | 577 / 1,584 | 81 / 188 | 115 / 413 |

† This compares two machines' clocks, which may be tens of ms apart. Run 3 had 0 / 46, and in run 4 the stages' means add up to more than the whole. Don't trust it.

**The limit** is one PUT, one swap and four hops. The PUT is the quickest of three copies sent at once: the profile's 60 ms and σ of 0.29 give 47 / 75, and half a MiB adds 10. The swap is the 5 ms that we imitate and two round trips of 2 ms. A hop is 1 ms.
It takes CPU to be free, and the copies' times to be independent. The clients' waits also have their retries, and their waits for admission and for a connection.

In run 2, 56% of the lookups failed. Followers were 38 s behind at the median.

## What the machines were doing

These are shares of all their cores' time, by the kernels' counts. They cover all requests, and not only the quicker 90%. Each pair is run 2, and run 4's ten minutes.

| | computing | in the kernel, mostly sending | waiting for disk | idle | **withheld by the hosts** | the worst machine, and the worst 2 s of any | sent, MB/s |
| --- | --- | --- | --- | --- | --- | --- | --- |
| nodes | 35%, 19% | 20%, 19% | 0 | 37%, 51% | **8%, 11%** | 17% and 59%; 25% and 62% | 889, 332 |
| catalog | 11%, 12% | 11%, 9% | 1% | 71%, 71% | 6%, 6% | 12% and 42%; 7% and 48% | 120, 116 |
| stores | 11%, 6% | 25%, 12% | 1% | 56%, 74% | 7%, 7% | 19% and 66%; 28% and 71% | 423, 58 |
| generators | 13%, 8% | 19%, 17% | 0 | 56%, 61% | 13%, 14% | 20% and 66%; 43% and 70% | 123, 134 |

The nodes' own processes took 38 and 22 of their 96 cores. The tunnels took about one core of each node's machine, and the store's proxy 0.1 to 0.4. **So the machines mostly waited.**
Of the 350 ms that a write of run 4 spent in the cluster on average, 168 were for a swap or its turn to be in one, 79 for the PUT, 37 for a stamp and 13 for dedup lookups.

## Why the last were last

These are readings of metrics, profiles and one dump of goroutines. None was tested by a change.

1. **They waited for the hot group's one swap at a time.** A swap takes up to 768 KiB, which was about 6,600 of these writes. Keys are longer with tokens, since they begin with the producer.
   In run 2 the group had some 70,000 writes a second. From the 80th to the 110th second its holder made 11 full swaps a second, each of 55 ms in etcd and 35 more on the holder. That is no more than arrived, so writes waited 0.6 s for a place, and a backlog never drained.
2. **The catalog slowed as it grew.** In run 4 it went from 264 MiB to 1.7 GiB, and a transaction's mean by minute was 18, 18, 30, 24, 36, 39, 38, 41, 49, 48, 105 and 248 ms. The hot group's 56,000 writes a second need a full swap every 118 ms, which it stopped making at about the 650th second.
   The leader used 2.1 cores and sent 115 MB a second all along, with no reader in the load. Its host withheld only 0.1 to 0.3 cores in the four minutes before. After the load, requests got 503 for about a minute more. We did not find why its database kept growing.
3. **Readers slowed everything else.** By the tenth second of run 2's warm-up, at two thirds of the writes, all 251 places for reads were taken on every node. In one node's dump, 139 lookups waited for the one fill of the hot table's tail, and 110 for the catalog's tail.
   Each node had grown to about 5.5 GB by the 40th second, and a collection marked for 0.6 s. GETs rose to 16,000 a second in run 2 and 32,000 in run 1, with retries. The store allows a table 5,500, and we did not yet count its refusals. In run 1 dedup lookups then took 8 s at p99, and the commonest refusal at the end was that checkpoints were behind.
4. **A slow machine kept its role.** The worst spell of run 4's ten minutes came when the holder's host withheld 5.1 of its 8 cores for 10 s. It made 3 swaps a second, kept the turn, and that minute's p99 was 16 s.

Without any of these, in the first two minutes of the writes alone, the median is twice the limit and the p99 five times.

## What was lighter than the target, or imitated

- The million depots had their own tokens, but **128,000 connections,** since a process may open 20,000 files there. None reconnected.
  Once the cluster was seconds behind, all were in use and writes waited in the generators. So waits of 10 s and more are partly the rig's, and the nodes were offered less than a real fleet would send.
- Runs 3 and 4 had no lookups and no followers. All runs began on a new cluster, and had no fault and no burst.
- **S3 is imitated,** with `--store-profile s3`, and the nodes did not check it after uploads. The catalog had 5 ms added. The zones are only names.
- The network is tunnelled, with round trips of 2 ms or more, and the machines' speeds differ. Some of the withheld time may be the hosts' work for our own growing heaps.

## Next

Take the tails' keys out of the catalog, and make a swap smaller or let a hot group have more than one under way. Keep lookups from all waiting on one tail, and from filling every node's heap. Move a turn off a holder whose host is starving it.
