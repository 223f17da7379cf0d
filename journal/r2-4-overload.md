# Overload: floods, a store that throttles, and a sudden start

**Problem.** At three times their capacity, nodes should keep 80% of their best rate, refuse the rest cheaply, evict no one, and be normal again within 3 s.
The new write path made this harder. A write now costs about 170 µs of a core, so a refusal through net/http, at some 40 µs, is no longer small beside it.
[`turntable bench --flood`](../docs/reference/bench.md#floods) reproduces each case. **The targets are met only in part**; see the end.

All figures are for three nodes of one core each with cloud latency, on one 32-core machine, unless it says otherwise. Each is one run. Two to four clusters ran at
once on separate cores, and in the runs marked † the machine's host was short of CPU. "Before" is the new write path with the [old admission control](3-overload.md).

## What we changed

**Slow is not overloaded.** The old limit was what a node had lately finished in 400 ms. With a store that takes 700 ms, it refused 1,907 writes that the store had room for.

| option | against it |
| --- | --- |
| A fixed limit on the wait | One that allows a slow store leaves seconds of queue after a flood. |
| Add the shortest recent wait, as BBR does | In a standing queue the shortest wait includes the queue, so the limit feeds on itself. |
| The uploader reports the store's latency | It misses a slow catalog, and a store that queues reports its own queue. |
| **Learn the usual wait only while as many writes finish as come** | A store that suddenly takes over a second causes refusals until that is learnt. |

Only the last was built. Its first version took one good window as proof. A store that throttles lets writes through in bunches, and waits reached 3 to 7 s.
The second version refused 84 writes in a run of `TestWaitingForASlowStoreIsNoOverload`, because it added up an uneven store's slow moments into one long one.
Now the grace starts again whenever the node catches up, and refusals begin only once the oldest write is really old.

**Whose writes.** A token bucket for each token needs a rate that nobody knows. A queue for each token holds requests that are better refused. We count each token's writes for a
quarter of a second, and refuse only those near or above the max-min fair level. The level first came from the writes taken, so while the flood was wholly refused the
next largest token became the heavy one. It now comes from the rate of finishing too. The benchmark has one token, so 30,000 are tested only in a model.

**A cheaper refusal.** The decision now comes before the body is read. After one refusal, a connection's next writes are refused below net/http (`refuse.go`, [since removed](r3-4-connections.md)).
That is a small parser of our own, which can only refuse, and is fuzzed against net/http's. Hijacking the connection would have cost a new goroutine for each write that is then taken.
We did not measure this change alone. What is left is mostly four system calls, of which the write took about 18 µs on a busy machine.

**Refusing less.** Even so, a node that answers all of a threefold flood has well under 80% of its CPU left. We first let it refuse seven writes in eight once requests waited
500 ms. It then settled there without shortening the queue, and with 150 ms it was worse (4,375 writes/s† against 7,926†). Now it refuses at most every other write until
requests wait 2.5 s, or 8,192 are waiting. The excess waits at the clients, for a free connection. Pacing `Accept` as well did not help (6,801†), and made new connections wait up to 9 s.

**Reading clients.** A request used to queue again for each read of its body, and a running merge let only 16 reads in for each of its time slices. Now a request
queues once, and a batch of clients gets as long as the other work took, up to 10 ms.

**A store that throttles** was taken for down: 83,531 answers of 503 in one flood, and none now. A node that is told to slow down stops hedging, and waits 4 s before it
fails writes, with 429. Checkpoints used to give up on their last PUT and upload everything again. When we let them retry as quickly as packs do, they starved the
packs for over ten seconds. Now one at a time retries, once a second.

**Links between nodes** have a queue each for heartbeats, commits, uploads and the rest, served in that order. A second connection would also help on the receiving side,
but then a peer could answer heartbeats while its commits go nowhere.

We do not look for clients that have gone. Requests are refused or read well before 5 s, and a client that has only closed its sending side looks the same.

## A sudden start

Three nodes of four cores, from idle to 36,000 writes/s. We found four causes, and did not measure them apart:

- A node collected garbage thriftily until it had been busy for 7 s, and stayed on one core until its next look. Now 30 ms of queueing ends both.
- The listener let one client pass at a time, so each had to be scheduled before the next could go, while cores stood idle. Now one passes for each core.
- Linux stops every `accept` for 24 to 40 ms each time that it doubles a process's table of descriptors. Nodes and the generator now grow it at the start.
- Writes that were refused came back a second later, on top of the load.

| p99 in ms of the writes due in second | 1 | 2 | 3 | 4 | 8 |
| --- | --- | --- | --- | --- | --- |
| before | 5,668 | 3,080 | 4,128 | 3,506 | 1,835 |
| with the first fix alone of the four | 1,327 | 3,850 | 3,801 | 5,046 | 7,110 |
| now, three runs (one with more cores for the generator) | 708; 284; 405 | 294; 113; 113 | 195; 290; 221 | 192; 131; 135 | 148; 165; 264 |

## Floods

The best rate is 15,700 to 17,070 writes/s, and 16,415 for one table, so we call it 17,000. Before, it was 13,100, and fell as more was offered. On a third of the CPU, a third of it is 5,700.

| for 15 s | before | refusing up to seven in eight | back to normal after |
| --- | --- | --- | --- |
| 51,000 offered | 5,741 | 13,693; 10,055†; 7,926† | 1; 5; 1 s |
| 57,000 to one table | | 9,085† | 3 s |
| 12,000 on a third of the CPU | 1,306 | 2,700; 1,565; 1,022†; 1,436† | 5 s or more |
| 18,000 and 30,000, and the store takes 8 MiB/s | 6,247 of 12,000 | 8,704†; 8,660 | over 6 s |
| 18,000, and the store takes 20 PUTs/s | | 13,398 | 1 s |

The present rule, of refusing at most every other write, came after these runs and **has not been measured on a quiet machine**. On one whose cores other
work shared, where the best rate was 14,087, it gave:

| for 15 s | writes/s | back to normal after | |
| --- | --- | --- | --- |
| 51,000 offered | 10,985 | 1 s | **one node was evicted**, and 4,528 attempts got 503 |
| 51,000 to one table | 14,838 | 2 s | |
| 12,000 on a third of the CPU | 3,214 | over 6 s | |

`3bdab03`, offered three times its 6,000, kept 4,753 and was normal after 1 s. So this generator does not reproduce the collapse to 640 to 1,200 that we set out from,
perhaps because it drops a write that gets a 429. No node was evicted in any other run, and the largest had 530 MiB.

## Not solved

- **The eviction above may not be fixed.** It came once verdicts were quick. On the shared machine 2 of 5 floods of 51,000 evicted a node, the second because it
  "alone got no answer from the catalog". We suspected the rush of new connections, and now accept them 32 at a time, behind the work under way, whatever the queue.
  None of 9 floods then evicted anyone. That is too few to prove it, and no test fails without the change.
- **A flood has since evicted a node for silence,** in the independent check at a load average of 111 on 32 cores. The node answered `/readyz` within 220 ms
  throughout. A peer's messages are delivered one by one, so a ping waits for those before it, and in six more floods single deliveries took up to 336 ms.
  We guessed that they queued behind clients for the machines' locks, and made clients queue apart. The slowest pongs of three floods were 283, 200 and 235 ms
  without that and 101, 468 and 191 ms with it, so it was left out. Not tried: reading pings ahead of other messages, and a pong that says that its sender is short of CPU.
- **Not every excess write gets a 429.** In the floods of 51,000, a third to over a half found all of the generator's 16,000 connections in use and were never sent.
  A node's HTTP connections have [since been bounded](2-bugs-found.md).
- **On a third of the CPU** the first seconds are the worst. Thousands of new connections arrive, and we think that they cost more than the writes.
- **After a flood of a store that throttles bytes,** no write is refused, but the checkpoints that are owed use up the store, and p99 stays at 0.5 to 2 s for over 6 s.
- A flood of one table is shared out by token, not by table. Floods over TLS, and of more than three nodes, are not measured.

`TestGateTakesABurstButNoStandingQueue`, `TestGateLetsInMoreOnAFasterNode` and `TestAFloodIsRefusedButNeverWholly` tested the old rule's numbers. They became
`TestAStallOfASecondIsRiddenOut`, `TestTheWritesInProgressAreBounded`, `TestAFloodKeepsTheRateAndTheWaitAndLeavesNothingBehind` and `TestAQueueToBeReadIsRefusedOnceItStandsButNeverWholly`.
