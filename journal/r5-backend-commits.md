# Committing etcd's backend more often gains nothing

## The problem

On local disks, [91% of the slowest swaps](r5-the-slowest-writes.md) met a leader whose backend was locked, against 31% of all swaps. etcd commits that backend every 100 ms.
The guess was that a commit every 25 ms would hold the lock for about a quarter as long, and so cut the tail of the wait.

## The measurement

`ecef575f` ran alternately with a build that only added `BackendBatchInterval = 25 ms` to the bundled catalog, on a 32-core machine that ran nothing else. Every promise held in every run.

- 1×: `turntable bench --plain-rate 0 --cloud --store-profile s3 --warmup 5s --duration 55s --nodes 48`
- a local disk: `turntable bench --plain-rate 0 --nodes 3 --catalog-members 3 --pack-stores 3 --tables 100 --warmup 3s --duration 15s`

| | interval | p50, ms | p99, all tables | p99, hottest | the catalog's CPU a write, ms |
| --- | --- | --- | --- | --- | --- |
| 1× | 100 ms | 82 †, 76, 75 | 319 †, 108, 106 | 302 †, 107, 105 | 0.66, 0.64, 0.65 |
| | 25 ms | 76 †, 74, 75 | 182 †, 105, 106 | 198 †, 106, 106 | 0.66, 0.63, 0.61 |
| a local disk | 100 ms | 9.4, 10.3, 9.7 | 21, 23, 30 | 20, 24, 31 | 1.06, 1.09, 1.05 |
| | 25 ms | 12.2, 9.2, 13.5 | 46, 22, 40 | 47, 22, 42 | 0.97, 1.01, 0.94 |

† The machine waited 251 and 81 s for its host's CPUs in the first pair, and 11 to 35 s in the other runs.

## The decision

**The interval stays at 100 ms.** At 1× the two quiet pairs differ by 2 ms and by nothing. On the local disk, the shorter interval was clearly worse in two pairs of three.

Our guess, which we did not trace, is that a commit's time is mostly its two syncs, and hardly depends on how much it writes. Four times as many commits then lock the backend four times as often, for about as long.
[A commit each second](r5-the-slowest-writes.md#what-did-not-help) did not help either. What is left untried is to give each member's backend a disk of its own.
