# The baseline: classic turns at the Harrowgate load

Commit `6c1e029505399b4dbb37ad14a0c27f419c38edf9`, tagged `baseline`: classic turns, one PUT a write, no upkeep. Everything later is measured against it.

48 nodes, the catalog, the store and the load generator on one otherwise idle 32-core virtual machine. `turntable bench --nodes 48`, with `--cloud` for 20 s
and without for 15 s. Three runs of each, all shown. Every row was read back, and no node was evicted. Times are in ms.

| | cloud latency | no added latency |
| --- | --- | --- |
| hottest table, p50 | 504, 481, 466 | 157, 107, 84 |
| **hottest table, p99** | **982, 862, 854** | 330, 202, 201 |
| all tables, p99 | 915, 856, 825 | 309, 208, 189 |
| cold half, p99 | 200, 202, 200 | 75, 64, 59 |
| the floor, p50 | 45, 43, 42 | 9, 7, 7 |
| the floor, p99 | 142, 140, 136 | 37, 25, 23 |
| writes/s | 2,998 to 3,006 | 2,995 to 2,998 |
| versions/s | 1,645 to 1,685 | 2,182 to 2,448 |
| peer messages a write | 57 | 69 to 77 |
| a node's CPU a write | 6.0 to 6.1 | 6.3 to 6.5 |

It holds the rate and misses the latency by a factor of six. On the hottest table nearly all 48 nodes are in line at any moment, and each turn is one swap
and one hop; a write waits for one whole trip round the line. It keeps up at all only because a node swaps all its waiting files at once.

**Wrong guess.** A fault-free model had said 276 ms after the upload. It assumed a 7 ms turn. But with 170,000 claims and acknowledgments a second the nodes keep 18 cores
busy, and everything else on the machine slows down: even the floor's median is 7 ms worse than beside shared turns.
