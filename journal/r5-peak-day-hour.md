# An hour of the peak day

## The question

[The first runs](r5-peak-day-faults.md) lasted 90 s. Do twelve nodes of eight cores carry the peak day for an hour, through a rolling restart, a lost node, a silent zone and the burst,
with every write right? One machine of 32 cores makes only a third of that load, and has no disk for an hour of it.

**They do not.** Both attempts at the hour fell behind for good within five minutes, before any fault. **No hour was completed at any load.** A third of the writes ran for 20 minutes with all four events, and its check failed.

## Method

63 virtual machines: twelve nodes of eight cores in three zones, three catalog members, eight generators, and 40 stores of one core.
Nodes had default settings, which gave them 8 GiB, with TLS and `--catalog-latency 5ms`. From the second run on, the build was `11926be6` with this entry's changes.
Each generator ran one of eight shards of `bench --peak-day --plain-rate 0 --share-read-back --connections 12000 --traffic= --followed-columns parcel --fault-log FILE`.

- **The store was put together for this.** The peak day uploads 200 MB a second, or 720 GB in an hour, and a machine had room for 24. So a proxy beside each node spread the keys over 40 bundled stores with `--store-profile s3`, and merged their listings.
  Those were a scratch build that had their slow moments together and did not look for the cluster's marker. Amazon S3 is not asked for that either. All readers of one object shared one core.
- **The load was lighter than the target's in two ways.** The depots shared one token and 96,000 connections, and followers asked for one column.
- **The machines were unsteady.** The network is tunnelled, with round trips of 2 ms. The hosts took up to 3.6 of a node's eight cores for 40 s on end. We replaced one catalog machine for that after the second run.

## The whole load

**Each row is one run,** of 100,000 writes a second with 1,000 followers. A fault run does not retry one refused write in eight, and those have no wait.

| run | lookups a second | measured for | p50 / p99 / p99.9, ms | attempts that got 429 | lookups that failed | check |
| --- | --- | --- | --- | --- | --- | --- |
| 1. More reads at once, and [marks while catching up](r5-marks-while-catching-up.md) | 5,000 | 80 s | 277 / 8,856 / 12,993 | 508,504 | 32% | held, for 54 million rows |
| 2. And a larger least allowance | 5,000 | 80 s | 212 / 1,582 / 2,022 | 3,268 | 7% | held, for 55 million rows |
| 3. The same, meant for an hour | 5,000 | stopped after 6 minutes | behind from the 126th second on, with p50s of 6 to 20 s by the end | | | not run |
| 4. The same | 500 | stopped after 11 minutes | behind from the 275th second on, with p50s of 8 to 37 s | | | not run |

In the second run followers were 273 ms behind at the median and 6.5 s at p99, and a lookup's median was 739 ms. A write cost the nodes 0.28 ms of CPU.
The bill without CPU was $15,488 a month, which is **$0.060 for a million writes.** Traffic between zones was 55% of it.

## Two limits that were still sized for 1 GiB

The benchmark now prints the reason for each kind of refusal. With the nodes' goroutines, that showed both at once.

1. **A node took 32 reads at once.** That was the reason for nearly every refused lookup. Healthy nodes had 130 under way at 417 a second, so each took 0.3 s.
   32 places would then serve a quarter of them, which fits the [77% that failed before](r5-peak-day-faults.md). There are now 32 for each GiB. This lets slow lookups take more of a node, which was not measured apart.
2. **Pacing throttled the hot table.** It has half of all writes, so it always counts as dominant. Whenever the others' wait rose by half, for any reason, its allowance shrank toward 192 writes a node, where it needs 800.
   A node had 6,000 writes waiting at that gate. The least allowance is now 192 for each GiB. The price is that on a node of 8 GiB a flood may keep 6 MiB under way in place of 0.75, which was not measured.

The second run also had a few minutes' other commits, and the hosts differ from minute to minute. So the fall from 8.9 s to 1.6 is one pair of runs, and no exact gain.

## What stops it after minutes

These are readings of the nodes' metrics and profiles. None was tested by a change.

- **Lookups outgrow the row cache after about 100 s.** In the third run most nodes' GETs then rose from about 100 a second to 1,000 or 2,000. A lookup must open every file that the cache lacks.
  In the fourth the hot table had 286 files after 160 s, where a quarter of the load left 43. Its large compactions run one at a time on eight cores.
- **Then the hot table's checkpoints fell behind,** which was the commonest refusal in the third run. The node that made them also served lookups and held a turn, with 6.5 cores busy. Opening files for lookups was a seventh of its profile.
- **Refused writes come back.** Each node ended up refusing 7,000 to 14,000 attempts a second, more than its share of the load.
- **In the fourth run the two busiest tables shared a group,** which thus had two thirds of all writes. Its holder lost 2.4 cores to its host and took 60 ms for a swap, where the others took 18. It kept the turn for over a minute, and the next holder was little better.
- **Our own store gave way last.** From about the 420th second of that run one of the 40 had its core full, and nodes answered 503. What came after that says nothing about Turntable.

**Even between its bad spells the whole load has a median of 170 to 250 ms.** An upload took 110 to 145 ms on average, and a commit 70 to 100. At a quarter of the load they took 73 and 26.
With four uploaders each makes a pack every 16 ms, of 0.5 to 1 MB. So 150 ms at p99 needs smaller and more packs, and quicker swaps, and no limit's size will give it.

That quarter was an accident: six generators were not ready for their start time. It ran for 275 s with 125 lookups a second, unchecked. Most of its spans of 5 s had a p50 near 100 ms and a p99 of 140 to 250.

## A third of the writes

Both runs had `--scale 0.33 --followers 1000 --probes lookup=500`.

**The fifth was meant for an hour, and our own script spoilt it.** In the rolling restart after 20 minutes, each new process found the old one's debug port still in use, so none came back. We started all twelve 105 s after the last had stopped.
One store's machine was then lost with its objects, for a reason that we don't know. The cluster had not caught up when we stopped it two minutes later, and nothing was checked.

Its first 20 minutes had no fault, and **drifted:**

| in each quarter of that time | first | second | third | fourth |
| --- | --- | --- | --- | --- |
| one shard's p50 / p99, in the median span of 5 s, ms | 104 / 174 | 113 / 206 | 140 / 281 | 164 / 358 |
| a swap, ms | 12 | 15 | 20 | 30 |
| cores that the catalog's busiest member lost to its host | 0.3 | 1.0 | 0.9 | 1.4 |
| `turntable_catalog_room_used_ratio` at its end | 0.5 | 0.5 | 0.9 | 1.4 |

We can't tell the host's part in that from the catalog's. Above a ratio of 1 a cluster refuses new tables, columns and tokens. The third and fourth runs passed it too.

**The sixth lasted 20 minutes,** on 39 stores. It had a restart of a node every 20 s, a loss of power on the hot table's holder, 30 s of silence from the zone with the catalog's busiest member, and 17 s after that the burst.

| | target | at a third, in one run | |
| --- | --- | --- | --- |
| load | 100,000 writes a second for an hour | 33,000 for 20 minutes. None was given up, and 37,424 refused ones were not retried. | missed |
| depots | a million, each with a token, and a third reconnecting | a million names, with one token | not run |
| tables | 10,000 | 10,000 | met |
| any two zones carry the load | | Two zones took 20,000 to 33,000 a second, while clients kept trying the third. | not shown |
| p99 / p99.9 | 150 ms / 1 s | 2.1 s / 20 s, with p50 126 ms. Those count clients that chose a silent node and waited 10 s for it. Before any fault the median second's p99 was 177 ms. | missed |
| burst | twice the load, and normal 15 s later | It took 65,884 of 66,001 a second. Waits fell at once, but for later slow seconds the benchmark counts 120 s. | missed |
| rolling restart | 0.5 s | The longest wait of any write was 1.0 to 5.1 s, by the node. See below. | missed |
| lost node | 1 s | 1.5 s | missed |
| silent zone | 3 s | 6.0 s | missed |
| lookups | 5,000 a second, p99 150 ms | 500 a second, with p50 84 ms. 1.1% failed, which includes those sent to victims. | missed |
| followers | 1,000, under 1 s behind | 97 ms at the median, and 3.5 s at p99 | missed |
| bill for a million writes | $0.05 | $0.13 without CPU, or $0.060 in the second run | missed |

**Its check failed in two ways.**

- **It reported a stall of 18 to 21 s for every restart,** which would break promise 4. We think that the times in our log of faults caused this: they came from the nodes' clocks, and the benchmark needs the generator's.
  If a victim's first refusal seems to come before its fault, the victim counts as a healthy node that refused until 15 s after the fault's end. Each figure is just above that sum.
  No write waited over 5.1 s in those minutes, and only 4 to 9 seconds of each 20 had any refusal. But the record was not saved, so it could not be judged again.
- **A second store's machine was lost during the read-back.** By then the busiest 5,400 tables or more had been checked, and 210.4 million rows read, of about 210.7 million. **No write among those was lost, doubled or out of place.** The other tables are unchecked.

## Next

Find why swaps slow down as the catalog fills. Keep lookups off a hot table's owner and holder, and compact its files side by side. Give the two busiest tables different groups.
For the next hour, use stores with more memory and a second copy, rehearse every fault under load, note each fault's start before it strikes, and save the record.

## The benchmark

It still keeps each write's record in memory. But it now reads a history in pages, keeps only a count of the other shards' writes, and reads a followed table in stretches side by side.
Before, each shard would have held 180 million names of one table, and read its 900 million rows in one request. The most that it has been seen to check is 42 million writes. `--flood-after` puts the burst late in a run.
