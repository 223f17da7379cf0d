# Verdicts scale with the lag

## The problem

Once a node's ticks had twice been 100 ms late, a silent holder got 1.5 s in place of 0.5. Every busy cluster is like that, so it took 1.3 to 3.2 s to replace one.
Yet healthy nodes were still evicted: when all waited hundreds of milliseconds for a CPU, as under one CPU limit, and seven times in five minutes of the peak day on twelve machines, whose catalog was merely busy.

## The rules

| what the evictions showed | the rule |
| --- | --- |
| Long waits follow shorter ones. | A silent peer gets five times the longest recent wait of either end, up to 1.5 s. Waits of 110 ms now give 0.55 s, and of 200 ms 1 s. |
| Most wrong verdicts of silence came in the first 2 s of a shortage, before waits had recurred. | A judge that has just begun to lag gives the whole 1.5 s. |
| Later ones were all for being stuck, after 6 to 9 s. | While both ends starve, a stuck peer gets up to 10 s. A healthy judge is as quick as before. |
| A busy catalog answers one node promptly and another late. | Heartbeats of over 100 ms that recur add five times the longest, up to 2.5 s. |
| A later run on those machines lost its hot holder for one silent link, with no fault played. | A node that fills a core waits 2.2 s for a link, and not 0.7. We did not find why it was silent, nor for how long. |

| simulated runs of 20 s with an eviction, of 60 | scaled allowance alone | with the next two rules |
| --- | --- | --- |
| three nodes that all wait up to 1 s for a CPU | 7 | 2 |
| six, up to 700 ms | 3 | 0 |
| six, up to 1 s | 7 | 1 |

The second rule then needed both ends to lag. The last two have tests of their own, and had not been tried on separate machines when this was written.

**The gate** took a stall of 1.5 s for an overload, and each refusal added a second's rest. It now asks whether fewer writes finish or more come, and waits 4 s in the first case. So does a paced hot table.

## What failed

- **Real nodes that run for 3 ms in every 100** still evicted each other in two runs of three, with the first form of the second rule. One was silent for 2 s. A longer allowance would break the 5 s in which a node that is cut off must refuse writes.
- At 10 ms in every 100, on a machine with a load average near 100, one run of 13 had an eviction for silence. We did not catch its evidence, and guess that the peer fell silent before it could report a lag. That gave the second rule its present form. With a form that also counted the peer's lag alone, none of 30 runs had one.
- The limit is imitated with signals. No real quota was tried, and a node does not read its own.
- One node alone that waits up to 1 s is still evicted, in 54 simulated runs of 60. Its peers are better off without it.
