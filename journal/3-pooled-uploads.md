# Pooling uploads

**Problem.** With [riding](3-packs-and-hedging.md) a write's p99 was 77 ms, and a node's own histograms put about 60 of them in the upload and 11 in the commit.
A file can ride only in packs that go while it waits, and one node of 48 sends a pack every 14 ms. More packs would do it, but PUTs were already 1.16 a write of 1.25 allowed.

The cluster as a whole sends 3,500 packs a second. A file was using one node's share of them.

## Options

First in a queueing model of the upload alone, at 62.5 files a second a node, with a log-normal store and 1.2 ms for the hop:

| in the model | p99, ms | PUTs a write | copies of each byte |
| --- | --- | --- | --- |
| as it was | 60.5 | 1.15 | 2.5 |
| hedging later, and with all the PUTs allowed | 57.5 | 1.18 | 2.5 |
| 4 nodes through one, a pack every 4 ms | 43.4 | 0.93 | 4.3 |
| 8 nodes, every 7.5 ms | 51.3 | 0.27 | 3.4 |
| 8 nodes, every 4 ms | 41.6 | 0.50 | 4.8 |
| 16 nodes, every 2.5 ms | 36.7 | 0.40 | 5.6 |

p99 follows the number of copies and little else. Pooling is a way to have more copies with fewer PUTs, and what it spends is bytes.
Judged and not built: sending the file to the table's holder first. That saves a message, but the holders are the busiest nodes, and a write that has reached one can no longer be refused for certain.

Then on 48 nodes with cloud latency on one 32-core machine, three runs each of 12 s, in turn. The variants are `2b801aa` with its constants changed.

| pool | allowance for riding, a passenger | a carrier's packs | most copies | hottest table's p99 | PUTs a write |
| --- | --- | --- | --- | --- | --- |
| none (`3528ba0`, in runs of their own) | | | 6 | 79, 76, 75 | 1.16 |
| 8 (`8ccd710`) | 0.5 MiB/s | 2 nodes' worth | 6 | 71, 65, 66 | 0.51 |
| 8 | 1.5 | 2 | 6 | 62, 65, 61 | 0.50 |
| 8 | 1.5 | 3 | 8 | 57, 60, 58 | 0.72 |
| 16 | 1.5 | 3 | 8 | 56, 60, 58 | 0.38 |

**Decision:** between the last rows, pools of 12 with 1 MiB/s, three nodes' packs and 6 copies. Sixteen would put 1,000 files a second on one carrier, more than a node takes
at ten times the load, and on a two-core machine the carrier of twelve is already among the busiest.

## What it gives

Alternating runs against `3528ba0`, with every row checked. † marks a run whose cores waited over 50 s for the host's.

| p99 of the hottest table, ms | before | pooled | PUTs a write |
| --- | --- | --- | --- |
| a fifth of the load | 107, 115, 101 | 63, 66, 64 | 1.16 → 1.06 |
| **the Harrowgate load**, with reads (`c820867`) | 81†, 88†, 77 | **63†, 57, 57** | 1.16 → 0.51 |
| twice it | 89, 88, 82 | 69, 72, 72 | 0.91 → 0.27 |
| bursts, backlogs, repeats and a moving hot table | 89, 92, 87 | 86, 84, 82 | 1.06 → 0.75 |
| five times it (`c820867`); not pooled | 190†, 183†, 124 | **344†**, 125, 120 | the same |
| one table at 10,000 writes/s (`c820867`); not pooled | 96†, 94†, 93 | 100†, 95, 94 | the same |
| a store of 100 ms; hardly pooled | 228, 222, 232 | 227, 225, 223 | 0.82 → 0.84 |
| under 0.07 PUTs a write: `--gather 250ms`, and now `25ms` | 327, 336, 329 | 107, 105, 106 | 0.069 → 0.067 |

On 48 separate machines it went from 79.5 ms to 63.1, in one long run each.

**What it costs.** Peer messages rise from 3.5 to 5.1 a write. By the model the store takes about twice the bytes; we did not count them. A node's CPU a write is about the same
or a tenth more, and the store's is a third less. A carrier's failure adds about 100 ms to the files that it had. The same caution holds as for riding: the imitated store's requests are slow independently of each other.

## Why it needs no agreement

A carrier only reports where some bytes are durable. The write, its name and its fate stay with the passenger, and packs are deleted by epoch whoever sent them.
So the protocol, its model and the simulator are untouched. Each node picks its carrier from its own view, and stops using one by a single test: are its files slower, on average, than they would be alone?
That covers a carrier that is dead, busy, far away or without the store.

## Wrong guesses

- **That twice the load would pool.** Carriers and passengers stopped at the same load, so near it carriers refused at every flicker, and passengers rested for ever longer: 4 to 26% of files were pooled. Carriers now hold out longer (`9586337`), and it is 90%.
- **That a passenger is worth a full allowance.** An independent review showed that a trickle from eleven passengers let a busy carrier send 2.5 times the PUTs for its own files. A busy node no longer carries.
- **That one carrier for a pool was enough.** Two new fault tests failed, because hardly a file was pooled in them. A carrier that has lost the store stays a member, so its passengers rested for ever longer, and went on
  resting when it had been replaced. Each carrier is now judged apart, and the second of a pool stands in for the first (`edd4d33`). The tests are unchanged.
- **That the load tests would cover it.** Their store is too quick for pooling. And reads and merges use the holder's copies, so a carrier that named the wrong place would go unseen. The tests that strike carriers wait until files are being pooled, and
  run `verify` every 3 s; with a wrong offset planted, they fail.
