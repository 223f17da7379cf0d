# Four ways of taking turns

**Question.** Are turns worth having at all? The swap is already a compare-and-swap, so a node could just try it and retry, as Iceberg's and Delta's writers do. Or it could take etcd's own lock.

Commit `2d0a74e` has all four, and the commit after it removes the two experiments. They share the parsing, the packs and the swap, and each swaps all of a node's waiting files at once.

- `shared`: one holder [swaps everyone's files](3-shared-turns.md).
- `classic`: a Ricart-Agrawala claim for each swap.
- `experiment-lock`: etcd's mutex, then read the head, swap and unlock. Taking the lock is charged one imitated round trip, however many requests it makes.
- `experiment-retry`: swap at once; if the head has moved, read it and try again. We did not tune a back-off for it.

`turntable bench --nodes 48 --cloud --duration 8s --warmup 2s --give-up 8s --turns …` on an otherwise idle 32-core virtual machine. Three alternating runs each, every row checked; times are in ms, and a
range covers all three. That commit is older than [the work on CPU](3-wake-ups.md), which halved shared turns' CPU; compare the columns only with each other.

## At the Harrowgate load

| | shared | classic | etcd's lock | retry |
| --- | --- | --- | --- | --- |
| hottest table, p50 | **47, 43, 40** | 961, 759, 686 | 1,126, 1,115, 918 | 2,041, 2,208, 1,315 |
| hottest table, p99 | **85, 80, 79** | 2,094, 1,734, 1,324 | 2,179, 2,140, 1,807 | 8,372, 8,212, 7,008 |
| cold half, p99 | **93, 84, 81** | 317, 319, 274 | 175, 165, 155 | 1,108, 1,229, 259 |
| the floor, p50 | 35 to 41 | 52 to 66 | 37 to 40 | 65 to 88 |
| writes/s, of 3,000 | 2,998 to 3,003 | 2,981 to 3,001 | 2,936 to 2,984 | 2,264 to 2,710 |
| peer messages a write | 3.0 | 50 to 53 | **0.3** | 0.4 |
| catalog calls a write | **0.9** | 1.2 to 1.3 | 2.0 to 2.1 | 5.8 to 6.1 |
| refused swaps | 0 | 0 | 0 | 45,571 to 52,777 |
| the nodes' CPU a write | **2.7 to 3.2** | 5.6 to 6.0 | 3.4 to 3.9 | 5.0 to 5.8 |
| the catalog's CPU a write | 1.3 to 1.4 | **1.0 to 1.2** | 2.2 to 2.4 | 2.9 to 3.1 |

Retry does not keep up, so its waits were still growing when the run ended, and its refused swaps slow the catalog for the cold tables too. The lock and classic turns are both fair, and both make a write wait for up to 47 other swaps.
Classic is slower here than in [the baseline](1-baseline.md) (p99 854 to 982), which had no packs and ran on another machine; we did not find out which matters.

## At a twentieth of it

`--scale 0.05`. A run has about 1,200 writes, 120 of them to the hottest table, so trust the medians more than the p99s.

| | shared | classic | etcd's lock | retry |
| --- | --- | --- | --- | --- |
| all tables, p50 | **43, 43, 41** | 48, 47, 47 | 64, 63, 62 | 51, 50, 50 |
| all tables, p99 | 125, 121, 117 | 118, 130, 142 | 199, 195, 203 | 134, 145, 121 |
| hottest table, p50 | **38, 41, 35** | 48, 47, 42 | 98, 98, 100 | 52, 51, 53 |
| cold half, p99 | 107, 182, 98 | 115, 118, 108 | 123, 142, 131 | 118, 126, 114 |
| peer messages a write | 21 to 22 | 100 | **6.4 to 6.5** | **6.4** |
| the nodes' CPU a write | 9.6 to 11.0 | 25 to 27 | 9.8 to 10.4 | **8.2 to 8.6** |
| the catalog's CPU a write | **10.0 to 11.9** | 11.8 to 12.9 | 16.9 to 18.4 | 13.5 to 14.3 |

## Where the others win

- **At a light load retry is as good as makes no difference.** Its p99 can't be told from shared turns', its median is 8 ms longer, and it uses 17% less of the nodes' CPU and a third of the messages
  (its 6.4 are only liveness). A cluster that will never be busier than this does not need turns.
- **etcd's lock beats classic turns** on the cold half, on messages and on the nodes' CPU. Ricart-Agrawala by the book only spares the catalog.

**Decision.** Shared is the default: at the load that we are built for, its p99 is a sixteenth of the next best or less. The gain comes from handing files in, not from how the turn is won. Hand-ins under etcd's lock were not built, and might do as well.
The experiments were never run under faults.
