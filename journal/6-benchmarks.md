# The first round's benchmarks

At the [Harrowgate load](../docs/reference/bench.md#the-load), a write to the hottest table now waits **58 to 64 ms** at p99. At the tag `baseline` it waited 1,079 to 1,399.
The floor, one plain PUT and then one compare-and-swap, is 132 to 144: nodes beat it by [overtaking slow uploads](3-packs-and-hedging.md), [together](3-pooled-uploads.md).
This page has the runs on one machine, and [every target](#the-targets), met or missed. [Separate machines](r2-separate-machines.md) and [the rivals](r5-earlier-rivals.md) have their own.

## Conditions

- One virtual machine with 32 AMD EPYC cores ran 48 nodes, three catalog members, the bundled store and the load generator.
  Its host had other tenants. In rounds marked † its cores waited over 50 s in all for the host's; in the others they waited 1 to 46 s.
- Cloud latency is imitated: the store takes 25 ms (125 at p99), the catalog 5 ms and a peer 1 ms. Nothing was measured on Amazon S3.
- The **baseline** is `6c1e029`: classic turns, and no upkeep. **Final** is `4a069fc`: shared turns, pooled uploads and upkeep. Each ran its own `turntable bench`.
- Every write is named, and every row was read back and checked. No check failed.
- All runs are shown, in order. Times are in ms.

## Baseline against final

Three alternating runs of each. The host was busy throughout. On a quieter one the baseline's p99 has been as low as 867, and `c820867` had 57 at the first load and 120 to 124 at the second.

![The hottest table's p99 at three loads, in each run of the baseline and of the final commit](6-benchmarks.svg)

| 3,000 writes/s for 20 s | baseline (–, †, †) | final (–, †, –) |
| --- | --- | --- |
| hottest table, p50 | 558, 613, 711 | 37, 40, 38 |
| **hottest table, p99** | **1,079, 1,246, 1,399** | **58, 64, 62** |
| all tables, p99 | 1,023, 1,167, 1,340 | 58, 62, 60 |
| cold half, p99 | 210, 221, 235 | 61, 64, 65 |
| all tables, p99.9 | 1,172, 1,295, 1,482 | 68, 73, 74 |
| longest wait | 1,382, 1,436, 1,640 | 87, 92, 91 |
| the floor, p50 | 47, 48, 51 | 36, 38, 37 |
| the floor, p99 | 141, 146, 168 | 132, 144, 142 |
| versions a second | 1,586, 1,542, 1,483 | 1,989, 1,923, 1,962 |
| peer messages a write | 56.0, 54.8, 53.3 | 5.1, 5.1, 5.2 |
| catalog calls a write | 1.24, 1.23, 1.18 | 0.80, 0.78, 0.79 |
| nodes' CPU a write | 6.0, 5.8, 5.6 | 1.7, 1.8, 1.7 |
| PUTs a write | 1.00, 1.00, 0.99 | 0.50, 0.49, 0.49 |
| largest node, MiB (**worse**) | 73, 73, 73 | 131, 131, 127 |

| 15,000 writes/s for 10 s | baseline (–, †, †) | final (–, †, –) |
| --- | --- | --- |
| writes acknowledged a second | 9,240, 9,463, 8,866 | 14,997, 14,993, 15,003 |
| hottest table, p50 | 7,258, 7,111, 7,942 | 76, 90, 74 |
| **hottest table, p99** | **10,961, 10,150, 11,543** | **206, 239, 166** |
| all tables, p99 | 10,740, 10,011, 11,321 | 218, **293**, 176 |
| the floor, p99 | 201, 210, 259 | 155, 185, 148 |
| PUTs a write | 1.00, 1.00, 1.00 | 0.35, 0.32, 0.34 |
| largest node, MiB (**worse**) | 105, 106, 103 | 229, 183, 203 |

| 10,000 writes/s to one table for 10 s | baseline (–, †, †) | final (–, †, –) |
| --- | --- | --- |
| writes acknowledged a second | 10,021, 10,046, 9,940 | 9,946, 9,950, 9,945 |
| p50 | 432, 408, 443 | 47, 47, 47 |
| **p99** | **866, 799, 891** | **95, 96, 130** |
| the floor, p99 | 146, 134, 143 | 135, 136, 154 |
| nodes' CPU a write | 1.30, 1.27, 1.35 | 0.89, 0.88, 0.86 |
| largest node, MiB (**worse**) | 102, 100, 102 | 253, 269, 254 |

In none of these runs was a write refused, or a node evicted. The baseline falls behind at 15,000, so its waits there would grow with the run's length.

One fix came later, to [how a failed carrier is replaced](3-pooled-uploads.md#wrong-guesses), and only the first load was repeated after it. On `edd4d33` the hottest table's p99 was
**60, 62 and 74†**, against the baseline's 1,609†, 1,228 and 2,220†; the floor's was 135 to 139.

## Other loads

Final, 10 s each, alternating with [an earlier commit](3-pooled-uploads.md#what-it-gives).

| | all tables, p99 | hottest table, p99 | worst table's | the floor, p99 | PUTs a write |
| --- | --- | --- | --- | --- | --- |
| 600 writes/s | 64, 66, 67 | 63, 66, 64 | 80, 83, 84 | 131, 133, 131 | 1.06 |
| 6,000 | 69, 72, 71 | 69, 72, 72 | 91, 89, 97 | 136, 135, 133 | 0.27 |
| 3,000, with bursts, backlogs, repeats and a moving hot table | 82, 87, 85 | 86, 84, 82 | 131, 152, 131 | 137, 126, 130 | 0.75 |
| 3,000, with the store at 100 ms and the catalog at 20 | 225, 226, 223 | 227, 225, 223 | 279, 326, 295 | 543, 538, 531 | 0.84 |
| 3,000, with `--gather 25ms` | 106, 105, 105 | 107, 105, 106 | 131, 135, 126 | 135, 116, 133 | 0.066 to 0.069 |

An older commit, `0621de3`, had a p99 of 5,059†, 180 and 335 at 18,000 writes/s, and 903†, 355 and 685 at 21,000. So 15,000 is about what one machine holds under 250 ms.

**Overload**, three runs of a minute on another machine of the same kind: with 42,000 writes/s due, the cluster acknowledged 39,809, 40,859 and 40,561 a second with a p99 of 505 to 553 ms,
answered 429 to 18,000 to 50,000, and evicted no one. The generator held back 43,000 to 83,000 tries for want of connections. The largest node was 488 MiB. [The journal](3-overload.md) has a worse run of an older commit.

## Stalls

Final, at 3,000 writes/s on that other machine, with faults of 6 s. Each figure is one event, and the longest of some 25,000 waits through other nodes.

| longest stall of other writers | the hottest table's holder | a carrier | the holder, with `--turns classic` |
| --- | --- | --- | --- |
| killed | 138 | 168 | 651, 797 |
| paused | 1,905 | 1,798 | 2,557, 2,910 |
| drained | 82 | 76 | |
| cut off from its peers; from the catalog | 2,224; 2,094 | | |
| cut off from the store | | 200 | |
| one link cut; one way | 2,712; 2,782 | | |
| an even split | 1,999 | | |
| three paused in turn | 2,051 | | |

[The journal](3-stalls.md) has older runs on a busy machine, which are worse.

## Half an hour

Commit `2f2dc86`: 3,000 writes a second for 33 minutes, 119 million rows, with five of each probe a second. One run, on that other machine, which also ran some tests meanwhile.

| | p50 | p99 | p99.9 | max |
| --- | --- | --- | --- | --- |
| the floor | 34.1 | 134.8 | 219 | 504 |
| hottest table | 33.7 | 56.8 | 80 | 268 |
| all tables | 32.4 | 55.4 | 78 | 280 |
| first 5 minutes | 32.2 | 53.4 | 65 | 152 |
| last 5 minutes | 32.4 | 54.8 | 70 | 161 |
| reading a write back on another node | 8.7 | 17.4 | 36 | 76 |
| one parcel of the hottest table | 126 | 248 | 327 | 447 |
| loading that table through Iceberg | 189 | 426 | 539 | 644 |

![p50 and p99 through the 33 minutes](6-benchmarks-long.svg)

No node was evicted, and no write or swap refused. The probes cover the whole run, during which the table grew to 12 million rows. The store's directory ended at 22 GiB.

## The targets

"Above" is this page. Figures from [separate machines](r2-separate-machines.md) are single runs, of the commits named there.

### Keeping the promises

| target | | measured | source |
| --- | --- | --- | --- |
| A model, which fails when any guard is taken away | met | 10 searches hold, and 34 fail as they must | [journal](2-model-and-simulator.md) |
| A million simulated runs | met | they found three failures in all, each fixed; all pass on the last change to the protocol | the same |
| An independent check finds nothing | met | its first round found four bugs, and its second a late checkpoint. In the third, one scenario [was wrong](2-changed-tests.md#since-pooling) and was replaced. After the last fix all 44 passed, in one run | [guarantees](../docs/guarantees.md#the-independent-check) |
| Partitions, stepped clocks and power loss on separate machines lose nothing | met | 598,498 writes, each there once | [separate machines](r2-separate-machines.md#everything-at-once) |
| Stall ≤ 1 s for a kill, and 4 s for a pause or any cut | met | 0.17 s, 1.9 s, and 2.0 to 2.8 s for cuts. Classic: 0.8 and 2.9 s, but **3.3 and 5.0 s** on a busy machine | above; [journal](3-stalls.md) |
| Stall ≤ 15 s when three holders fail in turn | met, unless starved of CPU | 0.2 to 0.6 s killed, 2.4 to 4.0 s paused. **53 s** in a starved run, before a fix | the same journal |
| Ten minutes of the load evict no one | met | none in 33 minutes on one machine, twice, or in 15 on separate ones; but **two** in an earlier 31 there | above; [separate machines](r2-separate-machines.md#the-harrowgate-load) |
| A minute of heavy overload evicts no one | met | three runs | above |

### Fast, cheap writes

| target | | measured | source |
| --- | --- | --- | --- |
| Hottest table: p50 ≤ 1.4 × and p99 ≤ 1.0 × the floor's | met | 1.04 to 1.05 ×, and 0.44 × | above |
| All tables and the cold half: p99 ≤ 1.1 × the floor's | met | 0.42 to 0.46 × | above |
| ≤ 8 peer messages a write | met | 5.1 to 5.2 | above |
| At 192 nodes and four times the load, ≤ 1.5 × as many | met, at 188 nodes | 1.02 ×, before pooled uploads | [separate machines](r2-separate-machines.md#more-nodes) |
| 15,000 writes/s with p99 ≤ 250 ms | met, unless the host is busy | 176, 218 and **293†** ms; 120, 124 and **406†** a few commits earlier | above |
| 10,000 writes/s to one table with p99 ≤ 250 ms | met | 95 to 130 ms | above |
| PUTs a write ≤ 1.25, and ≤ 0.5 at five times the load | met | 0.50, and 0.32 to 0.35 | above |
| A setting that gives ≤ 0.1 PUTs with p99 ≤ 500 ms | met | 0.069, at 105 to 107 ms | above |
| ≤ 2 ms of CPU a write | met | 1.7 to 1.8 ms on the busy host, and 1.5 over the half hour | above |
| ≤ 200 MiB a node | met | 179 MiB at most over 33 minutes, on `2f2dc86`. Since then a node that keeps half a core busy takes more | [journal](4-memory.md) |
| Stall ≤ 0.5 s for a kill, ≤ 3 s for a pause, and none for a drain | met | 0.17 s, 1.9 s, and no wait above 82 ms | above |
| Stall ≤ 3 s for a cut | met, narrowly | 2.0 to 2.8 s; **3.07 s** once, on a starved machine | above; [journal](3-stalls.md) |
| At twice its capacity it answers 429, keeps ≥ 80% of its peak rate and evicts no one | met in part | 40,000 writes/s, the most that we have seen. The load was 2.8 times what it holds at 250 ms, but hardly more than it acknowledged: our generator can't offer more | above |
| Under uneven traffic or a slow store, no table or node starves | met | the worst table's p99 was 152 ms, and 326 with the slow store | above |

### Tables that run for ever

All from [the run of 33 minutes](#half-an-hour).

| target | | measured |
| --- | --- | --- |
| p99 of the last 5 minutes ≤ 1.1 × the first 5, and still within the floor's | met | 1.03 ×; 55 ms against 135 |
| The catalog is level, and ≤ 1 GiB | met | 40 MiB at most |
| Nodes' memory is level | met | the mean was 125 to 130 MiB in each of the last 20 minutes |
| ≤ 1,000 files in the hottest table's snapshot, mostly large | met | 11 to 20; five hold 98% of the rows |
| Reading a write back on another node: p99 ≤ 200 ms | met | 17 ms |
| One parcel: p99 ≤ 500 ms | met | 248 ms |
| Loading the table through Iceberg: p99 ≤ 1.5 s | met | 426 ms |
| DuckDB's scan ≤ 2 × its time on ideal Parquet | met, narrowly | 1.37 to 1.97 × in nine scans; [one of five on 8 cores](4-reading-from-the-holder.md) was **2.25 ×** |

### At scale, and against the rivals

| target | | measured | source |
| --- | --- | --- | --- |
| On 48 machines, p99 ≤ 1.25 × the floor's | met | 0.45 × | [separate machines](r2-separate-machines.md#the-harrowgate-load) |
| 30,000 writes/s with p99 ≤ 250 ms | met on the fast catalog machine; **missed** on a slow one | 193 and 200 ms; 270 ms. Never held for over two minutes. At 36,000 an older commit had 611 ms | [separate machines](r2-separate-machines.md#ten-times-the-load) |
| Messages and CPU a write grow ≤ 1.5 × from 48 nodes to 192 | met, at 188 nodes | 1.02 × and 1.05 ×, before pooled uploads | [separate machines](r2-separate-machines.md#more-nodes) |
| A thousand nodes | simulated only | 3.7 messages a write; the catalog should give way first | [journal](6-thousand-nodes.md) |
| Five faults lose nothing, and stall others ≤ 3 s (15 s for a split) | met, after a fix | 1.1 to 2.1 s; one took 6.1 s before it | [separate machines](r2-separate-machines.md#faults) |
| ≥ 50 × the best rival's rate on one table | met | 92 ×, in one run on a quiet machine | [rivals](r5-earlier-rivals.md) |

## Repeating it

It takes about 32 idle cores. Run each line three times, and the first three with each program in turn.

```sh
go build -o bin/turntable ./cmd/turntable
git worktree add ../baseline baseline && (cd ../baseline && go build -o bin/turntable ./cmd/turntable)

bench="bin/turntable bench --nodes 48 --cloud"       # or ../baseline/bin/turntable
short="--warmup 4s --duration 10s"
$bench --warmup 8s --duration 20s
$bench $short --give-up 5s --scale 5                 # and 6, and 7
$bench $short --give-up 5s --single-table --rate 10000
$bench --warmup 5s --faults kill,pause,drain,kill:carrier --fault-length 6s
$bench --duration 33m --probes read_back,parcel,iceberg
TURNTABLE_GATHER=25ms $bench $short
$bench --scale 14 --overload --warmup 3s --duration 60s --give-up 10s
bin/turntable bench --nodes 48 $short --catalog-members 3 --store-latency 100ms --catalog-latency 20ms --peer-latency 1ms
```
