# Packs, and riding in them

**Problem.** In [the baseline](1-baseline.md) each write is one PUT. That is 3,000 requests a second to pay for, and the store's slow tail (median 25 ms, p99 125) is most of a write's p99.
The usual cure for the tail, a second PUT, makes the bill worse.

## What an object holds

| option | |
| --- | --- |
| One write | Any reader can open it, but PUTs grow with the load for ever. |
| One table's rows, gathered from all nodes before the upload | Reasoned about and not built. It puts a network hop before the upload, and a holder's death would lose uploads. And most of 400 tables have one write in any short window, so it saves little. |
| **A pack: one node's files side by side, of any tables** | Chosen. It needs no other node, and a node's PUTs have a ceiling whatever its load. The price: Iceberg can't point into a pack, so the tail must be merged before an engine can see it. |

## Hedging

With packs a second copy can be free: a file that is not durable yet *rides* in the next pack, which was going anyway, and the first pack to land counts. Before building it we tried the options in a queueing model of the upload alone,
with a log-normal store and one node's 62.5 writes a second:

| in the model | p50, ms | p99, ms | PUTs a write | copies of each byte |
| --- | --- | --- | --- | --- |
| no hedging | 25 | 124 | 1.00 | 1.0 |
| a second PUT after 45 ms | 25 | 85 | 1.20 | 1.2 |
| riding, but only after 20 ms | 25 | 74 | 1.18 | 1.5 |
| riding, with no extra PUTs | 21 | 64 | 0.99 | 2.4 |
| **riding, and a pack only to hedge after 18 ms** | 21 | 56 | 1.18 | 2.7 |
| riding at five times the load | 24 | 49 | 0.43 | 3.3 |

We built the second (`repeat`) and the fifth (`ride`). Then, at commit `02bbaab`, `turntable bench --nodes 48 --cloud` with `TURNTABLE_HEDGE` and `TURNTABLE_GATHER`, on an otherwise idle 32-core virtual machine:
three alternating runs each, of 10 s (`ride`: 15 s). Times are in ms.

| | `off` | `repeat` | **`ride`** | `ride`, `--gather 250ms` |
| --- | --- | --- | --- | --- |
| all tables, p50 | 42, 43, 42 | 43, 43, 42 | 40, 40, 39 | 181, 223, 180 |
| all tables, p99 | 141, 139, 142 | 106, 113, 106 | **77, 77, 76** | 340, **2,234**, 332 |
| the longest wait | 860, 388, 496 | 210, 184, 226 | 141, 145, 136 | 542, 2,517, 500 |
| the floor, p99 | 153, 123, 128 | 129, 147, 137 | 135, 136, 133 | 143, 1,789, 137 |
| PUTs a write | 0.99 | 1.15 | 1.16 | **0.069**, 0.059, 0.069 |
| the nodes' CPU a write | 1.3 to 1.4 | 1.3 to 1.5 | 1.5 to 1.6 | 1.1, 1.7, 1.0 |
| the store's CPU a write | 0.39 to 0.41 | 0.43 to 0.45 | 0.46 to 0.49 | 0.11, 0.21, 0.10 |

In the second run of the last column the whole machine stalled: the load generator itself was 1.6 s late, and 336 tries got a 503. No write was lost. The other two meet the target of 0.1 PUTs with a p99 of 500 ms.

**Decision.** Riding is the default: for the same PUTs as `repeat` it takes 30 ms more off p99. Without hedging, p99 only ties with the floor's. `repeat` is gone (it came with `8af1b60`, and `02bbaab` still has it); `--hedge=false` remains.
At the Harrowgate load packs alone save nothing, since a node's writes are 16 ms apart. They do at 10,000 writes/s (0.6 PUTs a write), or with `--gather`.

**Wrong guess.** We took bytes to be free. On separate machines at four times the load each file went about four times, and the store's bytes were the first limit. Since `02bbaab` a node spends at most 512 KiB a second on copies that are not late yet, so a
busy node gains less than the model's last line: in virtual time the upload's p99 is 61 ms at the Harrowgate load, and 76 ms with 0.42 PUTs at five times it (`TestPutsStayWithinTheirBudgetAndNoFileStarves`). A nearly idle node has few packs to ride in, and gets 99 ms.

Later, [pooling](3-pooled-uploads.md) paid that network hop after all, for more packs to ride in.

**What this does not show.** The imitated store draws each request's latency independently, which is the best case for hedging. Where a real store's slow requests come together, it gains less. None of this was run on Amazon S3.
