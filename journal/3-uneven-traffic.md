# Uneven traffic, a slow store, and one hot table

**Question.** Shared turns were designed against an even load. Does some table or node starve under a less polite one?

`turntable bench --nodes 48 --cloud --duration 10s --warmup 3s --give-up 10s` at commit `02bbaab`, on an otherwise idle 32-core virtual machine. Three alternating runs each, every row checked. Times are in ms.
No write was refused or given up on, and no node was evicted.

- *Even* is the Harrowgate load, run for 15 s.
- *Uneven* is `--traffic bursts,moving,backlog,repeats,one-node`, all at once. [Each by itself](3-stalls.md#uneven-traffic) was run once, on a busier machine.
- *Slow* is `--store-latency 100ms --catalog-latency 20ms`.

| | even | uneven | slow |
| --- | --- | --- | --- |
| all tables, p50 | 40, 40, 39 | 53, 44, 45 | 116, 114, 115 |
| all tables, p99 | 77, 77, 76 | 112, 92, 96 | 223, 220, 220 |
| hottest table, p99 | 77, 78, 75 | 133, 109, 111 | 221, 217, 216 |
| cold half, p99 | 81, 79, 80 | 108, 88, 93 | 237, 224, 234 |
| **the worst table's p99** | 129, 125, 117 | 152, 143, 134 | 369, 295, 293 |
| **the worst node's p99** | 83, 84, 87 | 131, 109, 114 | 257, 252, 249 |
| the longest wait of all | 141, 145, 136 | 197, 143, 162 | 368, 314, 358 |
| batches of 5,000 rows, p99 | | 160, 129, 136 | |
| the floor, p50 | 35 to 37 | 37 to 39 | 122 to 129 |
| the floor, p99 | 133 to 136 | 135 to 143 | 513 to 522 |
| peer messages a write | 3.4 to 3.5 | 3.8 | 3.2 to 3.3 |
| PUTs a write | 1.16 | 1.02 to 1.03 | 1.00 |

**Nothing starves.** Under all five shapes no write of some 90,000 waited 200 ms, and the worst node's p99 is within a fifth of the cluster's. Nothing was changed for it: a table's writes share swaps wherever they come from,
and a large file goes in a pack of its own. The runs are too short to show turns being moved off a burdened node.

With the slow store even the median beats the floor's, since a file [rides](3-packs-and-hedging.md) in several packs and takes the first to land. Afterwards `04c36a8` limited a node to 8 packs in flight, about what this load needs of such a store.
The cluster was not measured again with it; in virtual time it takes the upload's p50 from 72 to 79 ms, and its p99 from 162 to 180.

## One table at 10,000 writes a second

`--single-table --rate 10000`. The target is a p99 of 250 ms, and the first measurement missed it.

| | `02bbaab` | `15af79a` |
| --- | --- | --- |
| p50 | 82, 62, 61 | 46, 46, 46 |
| p99 | **381, 398, 333** | **95, 94, 95** |
| writes/s, of about 9,950 offered | 9,899 to 9,973 | 9,939 to 9,951 |
| versions/s | 45 to 68 | 113 to 114 |
| the largest node, MiB resident | 271 to 357 | 147 to 173 |

The machine was not full, and swaps were few, which pointed at the holder. One node takes every hand-in and makes every checkpoint, and `turntable up` allowed each of 48 nodes only two cores. `0cab741` allows six.
Other commits lie between the two columns, and they ran on different machines of one kind, so not all the gain need be from that. But expect a table this hot to need more than two cores on its holder.
