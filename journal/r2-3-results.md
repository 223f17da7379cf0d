# From a working write path to the targets

The new write path first ran with Parquet still in its packs. This entry follows the bottleneck from there. [The benchmarks](r5-earlier-benchmarks.md) have the final figures.
Everything here is on one quiet 32-core machine with cloud latency, in single runs of about 15 s unless said.

| step | 48 nodes at 1×: p99; the catalog's CPU a write | 3 nodes of 4 cores | the whole machine |
| --- | --- | --- | --- |
| groups and few uploaders, with Parquet | 80 ms | 12,900 of 36,000 writes/s | 38,400 of 60,000 |
| [compact batches](r2-3-batches.md) | 62 ms; 0.60 ms | 30,000 at a p99 of 196 ms | 56,300 of 60,000 |
| cheaper parsing and checkpoints | | 36,000 at 181 ms | 54,000 at 151 ms; 53,000 of 66,000 |
| fewer cores for each node | | | 66,000 at 191 ms |
| [heartbeats as reads](r2-4-sluggish-and-hung.md) | 59 ms; 0.49 ms | | |
| two cores for each catalog member | 59 ms; 0.43 ms | | |

**Small batches also shortened the wait.** An uploader may spend a fixed number of bytes a second on copies. A write of 2.9 KB got fewer than three copies out of that, and one of 750 bytes gets five or six.

## More cores made a node slower

At 66,000 writes a second the machine was a quarter idle, and yet fell behind. We first blamed the generator, and gave it more cores, which changed nothing.
What mattered was how many cores each node's runtime had:

| nodes × cores each | a node's CPU a write | held 66,000 a second |
| --- | --- | --- |
| 4 × 32 | 0.345 ms | no |
| 4 × 7 | 0.250 ms | no |
| 8 × 3 | 0.226 ms | yes, p99 191 ms |

We suppose that the collector's idle workers and the scheduler's spinning threads take whatever they are offered, but did not profile it. A low fixed number would not do:
the owner of a table at 60,000 writes a second needs four or five cores, and with six it fell behind. So a busy node now doubles its cores when it uses over 60% of them, and gives one back when it uses under a quarter.

In three alternating runs with 8 nodes at 22×, the p99 went from 167, 299 and 5,001 ms to 154, 155 and 192. That build also had the catalog's two cores, so the two gains are not told apart.
The final build, with a 6 s warm-up where those had 7, gave 260 ms, and 676 and 4,002 on a busy host. So that load has no margin, and we do not count its target as met.

## The catalog's CPU is in its transactions

Applying versions was a sixth of etcd's CPU. The rest is waking, syncing and replicating, so only fewer transactions or fewer threads help.
With four, two and one cores for each member it took 0.60, 0.49 and 0.46 ms a write, and with one the p99 rose by 3 ms. `up` now gives each member two.
Three groups would have saved a quarter of the swaps, and spacing them 12 ms apart a fifth. We built neither: the first puts more writers behind each holder, and the second needs a timer in the commit machine.
The final build takes 0.46 to 0.52 ms, so the target of 0.5 has no margin.

## What we know and have not followed

- **On separate machines the wait is worse than the first round's:** a p99 of 112 ms, against 61 on other machines. A commit took 28 ms on average there, against 14 on one machine, and the p99 drifted up after a quarter of an hour.
  Each holder now answers 48 nodes through a network tunnel on two cores, which is our first suspect. We have not run the old build on the same machines.
- A cluster that meets 10,000 tables at once is slow for ten seconds. Every node then reads all the schemas, and the holders load each table.
- HTTP and its system calls are now the largest part of a node's CPU.
