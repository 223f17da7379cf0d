# Lost swaps, many slow nodes and ten thousand tables

## A swap that is lost, or hangs while trial swaps pass

**Problem.** The first cost its group 2 s, and the second 2.5 s. The target is 1 s.

An [earlier attempt](r3-2-slow-and-hung.md#hung-swaps) sent a swap again as soon as a trial had overtaken it, and failed three scripts. None of them found a wrong answer.
Two hold one swap back, one of them for 1.3 s, and expect a write that comes behind it to be waiting still 200 ms later. The third delays answers by up to 500 ms, and expects no second copy to be refused.

| option | lost; hung | why, or why not |
| --- | --- | --- |
| Send it again once a trial has overtaken it | 256 ms; 707 ms | It repeats swaps whose answers are only late, and each of those costs a load of the tables. |
| Evict the holder, and send nothing again | not built | One lost request would cost a node its membership for 8 s. |
| Send it again in place of the trial | not built | A catalog that is slow for all would get every swap twice, and hung loads need the trial too. |
| **Send it again once it is late, a trial has overtaken it, and writes have waited behind it for half a second** | 685 ms; 799 ms | Chosen. |

The first answer to either copy counts. If that is the second copy's refusal, the tables are loaded again and the writes are found, as after a timeout.
The holder reports how long writes have waited behind a late swap, as it does a trial's wait. So a swap that is merely large, and takes 0.7 s while other nodes' heartbeats are prompt, now gets its holder evicted too.

In the simulator, with 1% of the catalog's answers lost, the p99 went from 2.1 s to 0.7–0.8 s. With three of six nodes hanging, the longest wait went from 8.2 s to 2.4 s.
**A lost swap with no write behind it still waits 2 s,** because `21-a-closed-epoch-holds-up-no-write-behind-it` demands that it stay unanswered for 1.3 s.

## Many slow nodes

A node compared itself with the peers that it heard from, which at rest are its neighbours in the ring, and needed most of them to be quicker. With 16 neighbours of 48 nodes 100 ms from the catalog,
the inner ones kept their roles and the outer ones flapped: the median wait was 184 ms. With two of three it was 174 ms. Both are now about 30 ms.

A node whose round trips are long now pings six peers from all round the ring, and a third of them are enough. We first counted the neighbours as well, which failed with 12 of 24.
One quicker peer is not enough, since a single node beside the catalog's leader would then get every role of a large cluster.

Still open: a node that is 200 ms late for 1.8 s in every 2.5 s is never slow, and its group's p99 is 630 ms. Zones up to 15 ms apart make no node slow, so a far holder stays (median 83 ms).

## Ten thousand tables

After a few misses each node reads all schemas, in pages of 64. Each page asked for everything above an id, and etcd counts a whole range whatever the limit. A page now asks for 64 ids.

`turntable bench --nodes 12 --cloud --warmup 0s --duration 10s`, in alternating runs on a busy machine:

| | p99 in ms | p99 of the first second |
| --- | --- | --- |
| 10,000 tables, before | 120; 194 | 157; 252 |
| 10,000 tables, after | 70; 78 | 87; 99 |
| 400 tables | 66; 92 | 74; 91 |

## Kills

**Kills stalled others for longer than they had, and twice in nine missed the 250 ms.** These are the longest stalls in ms, of two clusters side by side, at a load average of about 15:

| | `e278847` | without a prefetch |
| --- | --- | --- |
| 400 tables, killed | 144, 111, 133, 136 | 282, 190, 162, 185 |
| 400 tables, drained | 77 | 103 |
| 400 tables, paused | 644 | 760 |
| 10,000 tables, killed | 151, 136, 180, 143, 193 | 152, 148, 174, 200, 253 |

At a load average of 100, the kills with 400 tables were also worse in four pairs of four.

A trace of four kills showed where the time went. Counted from the new view, the trial swap took 6 ms, the loads of whole tails ended at 21 to 67 ms, and the last manifest came at 72 to 84 ms.
Nothing waited for a tick, which had been our guess. So the cause was the loss of [the successor's prefetch](r2-4-dedup-index.md#a-warm-successor), which had a message and a cache of its own, in 150 lines.

In 3395ac5 the successor loads the table of one of its own writes in each tick, with the holder's own code, and a new holder loads during its trial swap. That is 13 lines.
In three traced kills the large swap then landed 24 to 30 ms after the view. It cost 9% more calls to the catalog and 36% more bytes, in one pair of short runs with faults. The longest stalls in ms, of three kills and then a drain:

| | load average | `e278847` | without a prefetch | 3395ac5 |
| --- | --- | --- | --- | --- |
| 400 tables | 25–36 | 88, 96, 124; 106 | 120, 168, 158; 96 | 132, 103, 114; 74 |
| 400 tables | 57–91 | 109, 149, 139; 298 | 211, 212, 204; 166 | 162, 231, 201; 138 |
| 400 tables | 129–181 | 559, 344, 441; 270 | 209, 238, 258; 241 | 339, 316, 192; 127 |
| 400 tables, after 60 s | 79–92 | 271, 126, 154; 99 | | 188, 171, 199; 149 |
| 10,000 tables | 133–181 | 124, 133, 137; 110 | | 141, 126, 112; 102 |
| 10,000 tables | 86–94 | 167, 175, 164; 112 | | 109, 230, 286; 94 |

**Three kills of 18 still missed the 250 ms, and we have not shown that they are as quick as at `e278847`.** Only the first row is from a fairly quiet machine. A quiet table's first write still waits for its manifest.

On a quiet machine [kills without a prefetch](r5-earlier-benchmarks.md#stalls) stay under 200 ms, about 30 ms later than at `e278847`. So we kept only the load during the trial, which costs nothing.
Loading ahead was removed until its cost had been measured. On a quiet machine, in three alternating runs of two clusters side by side, **it restores the stalls, so it is back**:

| 48 nodes | `e278847` | without it | with it |
| --- | --- | --- | --- |
| kills, range and median in ms | 99–220, 133 | 103–218, 150 | 92–222, 115 |
| drains | 78–172, 89 | 99–156, 135 | 75–104, 84 |
| without faults: the catalog's calls a second, and its CPU a write | | 533–544; 0.495–0.505 ms | 567–573; 0.504–0.512 ms |
| the bill | | $3,808–3,824 | $3,824–3,832 |
