# One account of work in progress

**Problem.** Admission refused whoever had *sent* most lately. A client that is blocked sends nothing, so it looked innocent while it filled the node, and
the depots beside it were refused. Each door also had limits of its own, and readers could spend CPU, the catalog and the budget of PUTs without any.

## What we chose

**Who gives way.** A [ledger](../internal/sys/limit/ledger.go) has what each token and each table holds. A holder is large if it has three quarters of the mean weighted by size.

| option | against it |
| --- | --- |
| Count what each token sent in the last 250 ms, as before | It misses a blocked client, and a flood of one table under a shared token. |
| Large among tokens, and also among tables | One token on 400 tables, beside a hot table of many tokens, is then large in neither. |
| A queue for each client, as in Kubernetes | Choosing among 30,000 queues is not cheap, and it needs the capacity to be known. |
| **Blame tokens or tables, whichever are more concentrated, and then look within** | It is a heuristic. With half the mean as the bar, a busy but innocent token was refused 87 times in a model. |

All that the account does for a write takes 0.6 µs, with 30,000 tokens on 400 tables (`BenchmarkWrite`).

**Delay.** We wanted one rule and have two. A queue of 400 ms is right for a client that is alone, but cannot keep a neighbour's 55 ms within double.
So [pace.go](../internal/write/admission/pace.go) makes a client with over a third of a node wait at the door, by what the *others'* writes take. Waiting costs no CPU,
which a refusal that is retried at once does. [queue.go](../internal/write/admission/queue.go) is the old rule with less grace: only a stall at the usual rate of arrivals gets a second.

**Readers.** Scans and deletes yield to the runtime's poller each millisecond, which gives them only idle CPU. Clients' requests to the catalog share 16 places.
Under `--put-budget`, Iceberg loads wait for a quarter of it, so a load of a changed table can take seconds.

## Figures

`test/neighbours`: three nodes of four cores with cloud latency, and twelve depots at 300 writes a second, whose p99 alone is 50 to 65 ms (100 under the budget).
Each figure is **one run of 5 s that includes the neighbour's start, on a shared machine**, at load averages near 80 for `e278847` and 45 now. That flatters the change.

| the neighbour | p99 grew, at `e278847` | depots' writes that failed, of 1,500 | p99 grew, now |
| --- | --- | --- | --- |
| sends Kafka batches after a gap | 1.4 | 386 | 1.0 |
| replays keys to a table with slow GETs | 2.6 | 1,104 | 0.9 |
| polls Iceberg under a budget of 60 | 3.6, at 313 PUTs a second | | 1.0, within the budget |
| scans | 26, and another reader was refused | | 1.2 |
| lists wide tables | 74, and a node was evicted | 697 | 1.5 |
| deletes | 21 | | 1.6 |
| follows 3,000 times | 3.8 | | 1.9 |
| sends mostly nulls | 6.5 | | 2.0 |
| creates and drops tables | 0.8 | | 2.1 (1.2 in another run) |
| reads one row after a large delete | 28 | | 2.2 |
| holds 13,000 Kafka connections; starts handshakes | 6.1; 5.1 | | 2.3; 2.4 |
| floods one table; does so with the depots' token; floods 400 tables | 21; 24; 18 | | 2.9; 3.7; 3.0 |
| sends slow gzip; sends bad rows | 7.7; 13 | | 3.5; 3.5 |
| repeats writes; never ends its bodies | 3.1; 7.1 | | 5.5; 6.5 (2.2; 3.5 in another run) |
| sends 1 MB bodies over a link of 20 MB/s | 126 | 1,376 | 34 |

No depot's write failed in these runs of the new build, and no node passed 420 MiB. **The target of double is missed in over half of the cases.** In the last one the account lets
one body through on each node, but hedging then sends it dozens of times, and in earlier runs 6 to 82 of the depots' writes got 503.

## On a quiet machine

The depots shared a process with the neighbour, which added up to 100 ms to their p99. Timed from a process of their own, bad rows and a flood of one table still tripled it, for two reasons.
Refusals and bad rows were answered at once, 46,000 times a second. And a flood used up the bytes that hedge uploads, so the depots met the store's own tail.

Now a refusal, or a paced write that fails, takes 400 ms.
Each figure is one run's p99 in ms, which alone is 50 to 57. The first row and the last but one alternated.

| | a flood of one table | its writes a second | bad rows |
| --- | --- | --- | --- |
| before | 146, 122, 152 | 13,000–19,000 | 158, 150, 153 |
| refusals wait | 124 | 14,500 | 130 |
| and the others may wait 1.2 times as long, not 1.5 | 123 | 11,600 | 174 |
| and the least allowance is 48 | 102 | 4,500 | 96 |
| and their usual wait never rises beside a flood | 86 | 3,700 | 97 |
| refusals and failures wait, 48, 1.5 times, and every paced write is bulk | 109, 99 | 24,000 | 60, 65 |
| the same, but only a write that is held back is bulk (88503fa) | 114, 124, 119 | 11,000–14,000 | 59, 64, 74 |
| **refusals and failures wait, and nothing else** | **132** | 15,000 | **65** |

All the variants are in aff5e68, behind switches. The fourth and fifth rows take three quarters of a hot table's rate. In the sixth, two busy tokens that slow no one would both lose their hedging, which we reasoned and did not measure.
We first chose the seventh, and `TestSwapsAndAHandoverGoOnWhileAPutHangs` failed: a client's small write went into bulk packs, and waited there behind its large one, whose PUT hung. So that rule went again, and
**a flood of one table still misses the target**, at 2.5 times.

Fifteen more of our own cases ran once on 88503fa, for 4 s. Nine were within double. These were not: followers with filters of their own (3.4), a flood with large writes to other tables (3.1), bodies that never end
(2.6; about 2.0 over 10 s), a flood with many tokens (2.4), unread Iceberg loads (2.3) and tables that do not exist (2.2). No depot was refused, and no node passed 810 MiB.

## What failed on the way

- We dropped the store's throttling as a signal, guessing that it was not needed. Waits in a flood then reached 16 s, and `TestAFloodOfAThrottledStoreGets429AndThenEnds` failed. It is back.
- Pacing began from 768 KiB whatever the store's latency, and `TestWaitingForASlowStoreIsNoOverload` failed in 2 of 32 runs. That floor now grows with the latency.
  It still failed about once in 100, since the grace was capped at 1.5 s. The cap is now 2.5 s.
- A flood that is being refused soon holds less than its neighbours. So a refusal is charged for 400 ms.
- Spare places for small readers meant that no stalled reader had to give way, and `TestStalledReadersGiveWay` failed. They now come only after 2 s.

## Tests

`TestGateTakesABurstButNoStandingQueue` and `TestGateLetsInMoreOnAFasterNode` have their first numbers again: 192 writes after 250 ms, and exactly 400 ms of the node's rate. The first now
lets one write land beforehand, because a node that has seen none cannot tell a queue from the slow store of `TestSlowIsNotOverloaded`. Both drop their burst without landing it.
The independent check's `flood` demands its 429 again. The test of `bodies` is now in `sys/limit`.
