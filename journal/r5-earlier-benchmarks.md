# The benchmarks of earlier builds

This was the manual's page of benchmarks at `ecef575f`, and "today" means that time. [Performance](../docs/performance.md) has the current figures.

At the [Harrowgate load](../docs/reference/bench.md#the-load) and S3's latency, a write waits **76 ms** at the median. Its p99 was **103 to 113 ms** in three runs, and **47 to 56 ms** with [pack stores](../docs/operating.md#pack-stores).
This page has the figures on one machine: first today's, and then [those of earlier builds](#earlier-builds). [Separate machines](r5-earlier-separate-machines.md) and [the rivals](r5-earlier-rivals.md) have their own pages, also of earlier builds.

## Conditions

- One virtual machine with 32 cores ran the nodes, three catalog members, the bundled stores and the load generator. Its host had other tenants.
- Latency is imitated. *Cloud latency* is 25 ms for the store (125 at p99), 5 ms for the catalog and 1 ms for a peer. *S3 latency* is the same with `--store-profile s3`, which has one slow moment a minute. Nothing was measured on Amazon S3.
- 1× is 3,000 writes a second to 400 tables.
- A cell has three runs, in their order or as a range. They alternated with runs of an older build, whose figures are in [the journal](r5-one-wait-measured.md), and for 1× and 10× in [a later entry](r5-ten-times.md#against-the-last-release).
- Maintenance was on. Every row was read back and checked, and no check failed.

## A write's wait

Waits are in ms. A target is for the p99 of all tables and of the hottest. [The journal](r5-the-slowest-writes.md#the-misses) puts each miss beside what the store allows.

| | p50 | p99, all tables | p99, hottest table | target |
| --- | --- | --- | --- | --- |
| 1× | 74–78 | 113, 113, 103 | 113, 137, 101 | 100: **missed** |
| 5 writes/s | 63–66 | **127**, 95, 95 | 77, 79, 86 | 100: **missed** in one run |
| 10× | 97–100 | 221, 155, 179 | 233, 160, 190 | 130: **missed** |
| a budget of 60 PUTs | 94–97 | 142, 137, 156 | 142, 136, 158 | 140: **missed** in two runs |
| deletes | 74–77 | 121, 111, 131 | 151, 127, 150 | 130: **missed** in two runs |
| pack stores like S3 Express | 31–33 | 55, 47, 45 | 55, 47, 45 | 42: **missed** |
| a local disk | 8–10 | 21, 18, 21 | 21, 18, 23 | 12: **missed** |

At 10× each catalog member may use six cores, and otherwise two. At 5 writes/s a run has only 267 writes, so its p99 rests on the slowest three.
The last four rows are at 3,000 writes/s. The deletes come once a second on each of the four hot tables. On the local disk no latency is added, and all stores and catalog members share that disk.

| | PUTs a second | [the bill](../docs/reference/bench.md#the-bill) for a month |
| --- | --- | --- |
| 1× | 247–252 | $3,897, $3,946, $3,956 |
| 5 writes/s | 22 | $302–305 |
| 10× | 307–308 | $8,444–8,569 |
| a budget of 60 PUTs | 57 | $1,357–1,372, which **misses** $1,300 |
| deletes | 258–260 | $3,935–3,980 |
| pack stores like S3 Express | 9, and 430 for packs | $1,948–1,954 |
| a local disk | 4–5, and 2,395–2,712 for packs | |

At 1× the nodes spend 1.26–1.49 ms of CPU a write.
Runs this short end before quiet tables are checkpointed, which added about $100 a month in an earlier build.

The build is `8349cf92`. Each row but the last is `turntable bench --plain-rate 0 --cloud --store-profile s3 --warmup 5s --duration 55s`, with these flags. To compare with another build, pass it as `--binary`.

| | flags | ran beside |
| --- | --- | --- |
| 1× | `--nodes 48` | 5 writes/s, and pack stores |
| 5 writes/s | `--nodes 3 --rate 5` | 1×, and pack stores |
| 10× | `--nodes 12 --scale 10 --warmup 6s` | |
| a budget of 60 PUTs | `--nodes 48 --node-flag=--put-budget=60` | deletes, and the next section's run |
| deletes | `--nodes 3 --retention 20s` | the budget, and that run |
| pack stores like S3 Express | `--nodes 3 --pack-stores 3` | 1×, and 5 writes/s |
| a local disk | only `--plain-rate 0 --nodes 3 --catalog-members 3 --pack-stores 3 --tables 100 --warmup 3s --duration 10s` | |

## When slow PUTs come together

The imitation draws each PUT's time by itself, which flatters hedging. With `--store-profile s3-together`, 1× through 3 nodes had a p99 of **121, 117 and 124 ms,** and 122, 115 and 128 on the hottest table. Its median was 78–80 ms.

## When a node fails

The kills are from `turntable bench --plain-rate 0 --cloud --store-profile s3 --nodes 48 --warmup 6s --faults kill,kill --fault-length 2s --duration 11s`, three times on `514d242f`.
Those runs end before the store's slow moment, which by itself makes some writes wait 0.3 to 0.55 s. The pauses are from longer runs on `0bf87ff5`, which included it.

| the hottest table's holder is | the longest wait of a write through any other node | target |
| --- | --- | --- |
| killed | 191, 155, 195, 208, 208 and **259 ms** | 250 ms: met five times of six |
| paused | 794, 771 and 774 ms | 1 s: met |

Over the runs with kills the median was 78, 75 and 76 ms, and p99 was 113, 114 and 134. A fault run also sends [repeats](../docs/reference/bench.md#faults), which [cost other writes no second wait](r5-skipping-repeats.md).

## Earlier builds

**Nothing below was measured on today's build.** These builds also waited for the store once, but had no [lanes](r5-lanes.md), and made fewer versions. So at high loads today's may be slower.
Runs had cloud latency and lasted 20 to 25 s, unless said.

### With pack stores

On `40c3b60` or `1b6da4f`, with 48 nodes. The main store had S3 latency, and the pack stores imitated S3 Express.

| | measured | target |
| --- | --- | --- |
| p99 at 1× with `--put-budget 120` | 55–58 ms | 60 ms: met |
| its bill | $980, and $1,060 in the last 90 s of one run of seven minutes | $1,100: met |
| p99 at 10× | 78–87 ms | 100 ms: met |
| the longest stall when a pack store is killed, frozen, slow or emptied | 54–85 ms | 250 ms: met |

### The highest load

Three nodes of `b64e031`, with four cores each, ran 12× for five minutes, of which the first 10 s were the warm-up.

| | measured | target |
| --- | --- | --- |
| p99 at 12× | **134, 137 and 145 ms** | 250 ms: met |
| the worst second's p99 in the first minute, warm-up included | **1,687–1,826 ms** | |
| the worst second's p99 after that | 329–354 ms | |
| their CPU a write in the last minute | 0.198–0.213 ms | 0.14 ms: **missed** |
| the largest node | 814–815 MiB | 1 GiB: met |
| p99 at 16×, for 35 s on `59bcd2b` | 171, 183 and 195 ms | |
| p99 at 20×, likewise | **5,400, 5,600 and 10,500 ms**, at 48,000 to 57,000 writes/s | 250 ms: **missed** |

The next runs had the whole machine. They are too short to include all of maintenance.
Each had three to ten seconds near its start, warm-up included, with a p99 over 250 ms and up to 2.4 s.

| | p99 | target |
| --- | --- | --- |
| 8 nodes at 22×, for 24 s after 6 | 164, 173 and **742 ms**, the last on a busy host | 250 ms: **met in two runs of three** |
| 12 nodes, one table at 60,000 writes/s, for 40 s after 5 | 139, 140 and 159 ms | 250 ms for five minutes: **missed** in [the only run of that length](r3-4-maintenance-cpu.md), in which an earlier build held about 50,000 |

### Real depots, and retention

Three nodes of four cores served 30,000 [real depots](../docs/reference/bench.md#real-depots) at 1× with cloud latency, and one node was killed 5 s into 15 measured seconds.
The build was `b64e031`, and the two generators were not confined to other cores.

| | measured | target |
| --- | --- | --- |
| the other depots' p99 for the next 5 s | 190, 220 and **256 ms** | 250 ms: **missed in one run of three** |
| the dead node's depots all write again within | 2.8–2.9 s | |

Retention was measured again, as [the row for deletes](#a-writes-wait).

### Stalls

The longest wait of a write through any other node, with 48 nodes. The victim held the hottest table's turn.
The kills with 400 tables, the drains and the cuts are from a build after `1b6da4f`, whose successors [load tables ahead](r3-2-stalls.md#kills).

| fault | measured | target |
| --- | --- | --- |
| killed, nine times | 92–222 ms, median 115 | 250 ms: met |
| killed with 10,000 tables, six times | 137–187 ms | 250 ms: met |
| drained, six times | 75–104 ms, median 84 | 250 ms: met |
| cut off from its peers | 592–597 ms | 1 s: met |
| cut off from the catalog | 744–772 ms | 1 s: met |
| paused | 687–798 ms | 1 s: met |

[Slow nodes](r3-2-slow-and-hung.md), [lost swaps](r3-2-stalls.md), [bad neighbours](r3-2-account.md) and [overload](r3-2-overload.md) have their figures in the journal. The last three miss some of their targets.

### Followers and the Kafka door

These are three runs of 10 s, on that same build.

| | measured |
| --- | --- |
| 5,000 followers on 400 tables and 48 nodes: the writers' p99 | 65, 71 and **93 ms**, the last on a busy host |
| new rows arrive, p99 | 123–128 ms |
| catalog calls a second (about 570 without followers) | 1,010–1,085 |
| the Kafka door with 3 nodes, p99 | 61–62 ms |
| the nodes' CPU a write through it | **0.50–0.52 ms** |

An earlier run beside two other clusters, also on a busy host, had 123 ms for the followers' writers. With two clusters of 48 nodes and the followers together, the machine was overloaded, and writes waited for seconds.
Kafka's target, of 1.25 times the wait through HTTP, is met.

### Older still

[The journal](r2-3-results.md) has more from that time.

| | |
| --- | --- |
| a plain commit, which is one unhedged PUT and then one compare-and-swap, p99 | 126–138 ms |
| reading a write back on another node, p99 | 19–20 ms |
| 10,000 tables once warm, p99 of all and of the cold half | 62–64 and 67–69 ms |
| 5,000 followers of the hottest table: the writers' p99, and that of new rows | 67 and 144 ms |

## Sizing and cost

The chart, the rows marked †, the bill's smaller parts and the figures for higher loads are of earlier builds.

![p99 against the monthly bill, with one store and with pack stores](r5-earlier-p99-against-bill.svg)

| with S3 latency | PUT-priced requests a second | [the whole bill](../docs/reference/bench.md#the-bill) for a month | p99 |
| --- | --- | --- | --- |
| one store | 250 | $3,900 to $3,960 | 103 to 113 ms |
| one store and `--put-budget 60` | 57 | $1,360 to $1,370 | 137 to 156 ms |
| [pack stores](../docs/operating.md#pack-stores), whose PUTs cost $2.93 for each a second, with 3 nodes | 440 | $1,950 | 45 to 55 ms |
| **pack stores and `--put-budget 120`** † | 114 | **$1,060** | **55 to 58 ms** |

So **on a store that charges by the request, use pack stores with `--put-budget 120`.** When last measured, that was both quicker and cheaper than any setting with one store, and the budget cost 11 ms.
With one store, set a budget unless you need the last 40 ms. Give all nodes the same budget. It changes no guarantee: if maintenance or the load's bytes
don't fit, the budget gives way, and `turntable_put_budget_exceeded_total` and the log say so.
Iceberg loads of tables that have changed may spend a quarter of the budget, at about five PUTs each. Beyond that they wait, and are still fresh.

Besides the PUTs, the bill has about $500:

- **Rows** take [about 36 bytes](4-merged-files.md) once merged. A month of 60,000 rows a second is 5.6 TB,
  which adds $130 to every later month's bill. [Lookup indexes](../docs/reference/storage.md#lookup-indexes) add up to a sixth to that. Packs and replaced files are gone within half an hour, unless there are [many tables](../docs/reference/storage.md#many-tables).
- **GETs** are 0.03 a write, which is $100 a month. A write of over 32 KiB takes one more, when it is checkpointed.
  Reads come on top: a lookup of [cached rows](../docs/reading.md#what-a-read-costs) makes none. On a cold node it makes a request or two for each of the table's newest files, and one for every 128 of its old ones.
- **An idle cluster** makes two PUTs and one listing every 2 s, which is $19 a month, and each node one GET a second, which is $1.
- **Traffic between zones** is about $220 a month. A small write's rows go from its node to an uploader and to its table's owner.

| | measured |
| --- | --- |
| CPU a write | 1.2 ms at 62 writes/s a node, maintenance included. Earlier builds took 0.5 ms at 1,000, and 0.22 ms at 12,000. |
| an idle TLS connection | 8 KiB, besides the kernel's memory and the room that the collector leaves for garbage |
| memory at the example's load † | 121 MiB on average, and 175 at most |
| memory from about 4,000 writes/s a node | about 800 MiB, which the node takes to collect garbage less often |
| the owner of a table that takes 60,000 writes/s | up to 780 MiB, and four or five cores |

So the example needs under 4 cores of nodes in all, and fewer nodes need less. More nodes add capacity across tables; one table's checkpoints are all made by its owner.
Every node keeps connections to every other:
[the journal](6-thousand-nodes.md) says what gives way on the road to 1,000.

### The catalog

Run **three members, each with 4 cores and an SSD**, near the nodes: every write waits for one of etcd's commits. The members together
spend about 0.5 ms of CPU a write, so 1.5 cores in the example, and under 3 cores at 22 times its load.

Its work goes by swaps and versions, not rows. There are about 450 swaps a second, and a busy table puts many writes into one version, so many quiet tables cost more than a few busy ones.
One member makes [about 20,000 versions a second](r2-3-groups.md) at most, and more members would not raise that.

Its size does not grow with time, since checkpoints move old versions to the store. The bundled catalog's [quota](../docs/recovery.md#a-full-catalog) is 8 GiB; leave that much disk and memory free for it.

### The bundled store

One machine. The example uploads about 18 MB a second, and 22 times its load about 160. Packs live about six minutes, so
allow for six minutes of uploads and the data files, and [as much again](../docs/reference/stores.md#the-bundled-store) for garbage. With [many tables](../docs/reference/storage.md#many-tables), packs live for up to 50 minutes.
