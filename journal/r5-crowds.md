# A crowd of depots that time out

**The problem.** Earlier floods had one token, plain text, and clients that dropped a refused write. Real depots each have a token and a TLS connection, and retry until their write lands.
`test/crowd` has 12,000 of them. It finds the best rate with 1,500 writes under way, offers three times that, and then a quarter until the backlog is gone.

With 2 s of patience, one node of one core fell to between 0 and 3% of its best rate, and **stayed there after the flood had ended**.

## Causes

- **Handshakes were served in order, also for clients that had gone.** Once their queue was longer than the clients' patience, each was answered too late.
- **A new connection queued to be read three times,** as a stranger. All strangers count as one token, which gets one turn in each round of the depots.
- **Waiting was dear.** A request was read before it queued, so it held buffers and a grown stack, which each collection scanned.
- **Only the hottest table's writes were refused,** as it was the large holder. The other half kept the queue growing until the depots timed out.
- **A refused depot came back after a second.** On a node of one core, a second with 5,231 refusals had 966 writes in place of 3,700, so a refusal cost about half a write, collections included.

## What we chose

| change | why |
| --- | --- |
| Requests and hellos wait in the kernel. | They hold nothing there. |
| A handshake that has waited 250 ms lets newer ones pass, and is dropped if its client has gone. Its turn covers its first request. | Work goes to clients that still have time. |
| Over 2,048 tokens that wait 750 ms are refused, and after 1 s small holders too. | A timeout costs a handshake, which is several refusals. |
| Refused depots are booked to return at 400 a second for each core, within 8 s. | That bounds the CPU of refusals. A token with many writes keeps 1 s, since our clients rest a whole node. |
| A node that hands out such rests collects garbage as seldom as one with very many writes. | The collector had a fifth of the CPU. |

The first four were not timed apart. Together they kept 70% of the best rate in a flood of 6 s and 95% after it, where the old node kept 39% and 0% (one run each).

## Figures

Three alternating runs on a quiet machine of 32 cores, with four clusters side by side. Each had 12,000 real TLS connections, and cloud latency.

```sh
make crowd CROWD_FLAGS='-run Three -flood 6s -patience 2s'
make crowd CROWD_FLAGS='-run Third -patience 10s -node-cores 2'
```

The nodes have one core in all, and the best rate was 4,400 to 5,100 writes/s. At that rate the backlog takes 16 s. A run was ended after 60 s, about 35 s after its flood, and **the old build had drained in none of its nine.**

| now | of the best rate, in the flood | after it | seconds to drain |
| --- | --- | --- | --- |
| one node, 2 s of patience | 93, 90, 83% | 91, 109, 101% | 18.4, 14.7, 16.9 |
| one node, 10 s | 98, 82, 78% | 95, 98, 101% | 17.0, 17.5, 17.2 |
| three nodes, 2 s | 81% once | 92% | 19.2, and **twice not drained** |

These shares flatter. The best rate is found before the collector relaxes, and in one run it was 6,443 afterwards in place of 4,935. Against that, the flood kept 69%. A node peaked at 790 MiB, where the old one had 590 to 770.
The runs were ended before their check of rows and evictions.

A third reconnected at once, three times in each run, to one node of two cores at 40% of its best rate. The third had all written again after 3 to 5 s.

| | the others' p99 in the next 4 s, ms | times that of the 4 s before |
| --- | --- | --- |
| before | 210, 150, 196; 1,460, 279, 1,395; 176, 223, 1,333 | 1.2 to 8.3, median 2.6 |
| now | 107, 137, 198; 166, 237, 154; 273, 170, 156 | 0.6 to 3.2, median 1.2 |

The calm p99 was itself anywhere from 69 to 204 ms, so the ratios are noisy. Four of nine were above 1.25.

## What failed

- **Other settings gained nothing,** in one run each: refusing from 1 s kept 58% and 88%, and 150 returns a second within 12 s kept 53% and 94%.
- **We first counted a crowd by its connections.** A flood of one token shares the strangers' queue with others' new connections, and `TestOneTokensFloodIsNotAnothersProblem` failed with 429s.
  It also got resets, since the wait in the queue counted against the deadline for a first request.
- **Beside 15,000 connections that only read, depots got 429** on a crowded machine. The queue was long, and they were the largest holders of writes. Such bystanders are now spared.
- **Our generator collapsed twice by itself:** it paced its own hellos in order, and one address ran out of ports.
- **Pacing a greedy client at 1.15 times the others' usual wait,** in place of 1.5, helped no one. The depots' p99 grew 2.9, 7.9 and 6.4 times in place of 2.5, 6.4 and 5.2, beside
  a flood of one table, of large writes and of bundles (one run of 4 s each, which includes the flood's start).

## A bundle refused itself

On a slow machine one request of 2,000 writes made a standing queue, and its later writes got 429 from an idle cluster. Now its writes are screened only if the node was overloaded when it came.
Letting each wait for room instead was not built: that would use up the 5 s in which all must be taken on. With 10,000 under the race detector on two shared cores, one run of three still got a 504.

## Not solved

- **With 1 s of patience and no pause between attempts, 12,000 depots still stop a node of one core for good.** They then connect 12,000 times a second.
  We think that each connection is stale when it is accepted, behind 4,096 others in the kernel, but did not show it. Untried: shortening that backlog while accepted connections turn out to be dead.
- **Three nodes on one core did not drain in two runs of three,** with 2 s of patience. In the third, 9,639 attempts timed out. We did not trace it.
- **Nothing was changed for a greedy client.** Of 14 kinds in `test/neighbours`, two left the others' p99 within a quarter, and eight more than doubled it. The worst were large writes to many tables (6.4 times), bundles (5.2) and one-row reads after a large delete (4.1).
  Those are single runs of 4 s.
- Depots that share one token are no crowd, and are treated as before.
