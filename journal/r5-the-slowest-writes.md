# The slowest writes

## The problem

[Every target for the wait was missed.](r5-one-wait-measured.md) A run of 55 s has one slow moment of the store, which takes 0.55% of the writes whatever we do. So its p99 is about p99.5 of the other writes.

## Where their time goes

A scratch build logged each write at its origin and its holder, and each pack at its uploader, and a script joined the logs. Each row is **one run** of 7 to 13 s that ends before the main store's slow moment,
on a 32-core machine whose host had other tenants. A cell has the median, and then the mean among the writes from p99 to p99.8, in ms.

| before these changes | all | until its pack | hedged PUT | relay | holder's queue | swap | result |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 1× | 75, 107 | 2.7, 3.1 | 55, 76 | 1.9, 2.1 | 1.7, **10** | 9.8, **14** | 1.3, 1.4 |
| 10× | 112, 231 | 6.3, 7.8 | 71, 79 | 3.0, 7.7 | 8.7, **52** | 17, **75** | 2.0, 7.4 |
| Express | 34, 69 | 4.6, 6.4 | 12, 18 | 1.2, 2.3 | 4.9, **16** | 10, **21** | 0.5, 1.8 |
| a local disk | 9.2, 26 | 0.8, 1.3 | 1.9, 2.6 | 0.3, 0.5 | 1.7, **9.1** | 3.7, **12** | 0.2, 0.4 |

The upload is at its model's figure. The excess is in the swap, and in the queue behind a slow one. So we logged what the catalog was doing during the slowest 2% of swaps:

| in one run each | share of the slowest | of all swaps |
| --- | --- | --- |
| a member's audit (Express) | 59% | 5% |
| the end of a member's garbage collection (Express) | 48% | 2% |
| etcd's backend locked on the leader for over 0.5 ms (local disk) | 91% | 31% |

Other runs gave the first two as little as 3%. With no audit and hardly any collections, that Express run's p99 went from 48.6 to 40.9, and one at 1× from 106.6 to 100.0.

## What changed

Modelled figures are the upload machine's in virtual time: the wait for the store alone, in order, over 55 s with the slow moment, as the mean of three seeds. Measured ones are single runs, and the host's noise was as large as most of the gains.

| change | alone | its cost |
| --- | --- | --- |
| The audit yields every 256 records, and a member collects after 128 MiB more garbage. | Not measured; the figures above bound it. | 160 MiB for each member |
| A late write stays with an uploader that has just been slow to store others. | Modelled at 1×: a second uploader wins 4 writes in place of 265, each of which can make an anchor. | Their upload's p99.9 rises from 244 to 280. An uploader that stops during a slow moment gets its usual time from its last answer. |
| A sudden slowness no longer resets the share of copies, which took half a minute to return. | Modelled at 10×: 106.0 to 103.2. | |
| Up to ten copies, and a share of three. | Modelled at 1×: 81 to 79. Measured with twelve: the queue of slow writes fell from 10 to 5. | 7.8 copies in place of 6, and 4.0 in place of 3.1 at 10× |
| A small pack goes to all three pack stores, at a gap half again as long. | Measured: the PUT's p99.5 went from 21–34 to 15. | Half again as many bytes. Not with a budget. |
| The uploader tells the holder of a quiet table when its PUT begins. | Not measured. The load was 8.6 ms of a slow write at 5 writes/s. | One kind of message |
| A node reads all tables' columns after 3 misses, and not 32. | Not measured. At 5 writes/s, 11 ms of the median passed before the write was submitted. | |

[Three at once had lost before,](r3-3-gaps-and-swaps.md) when a slow pack held up only its own writes. With lanes it holds up the later ones too.

## What did not help

- **A wrong guess:** the anchors after a slow moment. A traced run at 1× that had one made none.
- **48 packs in flight** took the modelled p99.9 from 280 to 209. But a store that does one PUT at a time then timed out, and `TestAStoreThatCannotKeepUpGetsFullerPacks` failed.
- **New copies of the blocks that a quick pack has overtaken** gained 1 ms at 1× and lost 1 at 10×, where they make packs of megabytes.
- **Preallocating the bundled store's log.** A sync of 2.5 KB took 0.47 ms when it appends, 0.34 in allocated space, and 0.25 over zeros. Not built.
- **On the local disk,** four cores for the catalog, no audit, nodes on all their cores, a gap of 2 ms and a backend commit each second gave 22 to 37, against 24.

## Against the last release

`52f489f5` and `8349cf92` ran alternately, three times each, under the newer generator and store. [The benchmarks](r5-earlier-benchmarks.md#a-writes-wait) have the flags, and say which rows shared the machine.
For want of time **the older build ran for only 10 s,** which spares it the slow moment, and left its runs with deletes unproven, since no row expired. No other check failed.

| p99, all tables | `52f489f5` | earlier runs, before this entry's changes | now | now, hottest | roofline, modelled | target |
| --- | --- | --- | --- | --- | --- | --- |
| 1× | 168, 166, 167 | 106–111 | 113, 113, 103 | 113, 137, 101 | 79 and a commit of 12 | 100 |
| 5 writes/s | 223, 201, 215 | 101–110 | 127, 95, 95 | 77, 79, 86 | 89 | 100 |
| 10× | 60,031 †, 223, 223 | 170–199 | 221, 155, 179 | 233, 160, 190 | 103 and a commit of 15 | 130 |
| a budget of 60 | 234, 229, 229 | 141–145 | 142, 137, 156 | 142, 136, 158 | 111 and a commit of 12 | 140 |
| deletes | 170, 168, 162 | 108–117 | 121, 111, 131 | 151, 127, 150 | as at 1× | 130 |
| Express | 94, 66, 65 | 47–56 | 55, 47, 45 | 55, 47, 45 | 43 | 42 |
| a local disk | 67 †, 30, 32 | 20–24 | 21, 18, 21 | 21, 18, 23 | 16 | 12 |
| PUTs together, 3 nodes | 198, 190, 183 | 126–152 on 48 nodes | 121, 117, 124 | 122, 115, 128 | | |

† The host starved the machine during that run. At 10×, 53,059 writes were given up.

## The misses

**No row met its target in all three runs, and these runs show no gain from this entry's changes beyond the noise,** but for the median at 5 writes/s, which fell from 68–69 to 63–66.
We did not run the builds just before and after them alternately. Two things got worse: p99.9 at 1× is 302 to 347, from 262 to 299, and Express costs $200 a month more. At 10× p99.9 fell from 420–486 to 314–375.

- **1× and Express** shared their machine and its disk, which the earlier runs at 1× did not. In the traces, their excess over the roofline was the swap's tail.
- **10×.** Most stretches of 5 s have a p99 of 129 to 148. The last has 157 to 268, and we don't know why.
- **5 writes/s.** About 1.5 of a run's 267 writes meet the slow moment, and a third one sets p99. That is our guess for the 127.
- **The budget.** The model has no maintenance, whose requests lengthen the gap. This row was not traced.
- **Deletes.** Not traced. An expiry [is an anchor again](r5-placeholders.md#what-failed), which it was not in the earlier runs.
- **A local disk.** The stages' medians add up to 8.6. A slow write waits for etcd's locked backend, or behind a swap that does.

## What is left

- **One uploader at 10×, with a share of four,** is 5 ms quicker in the model, and one run had 145. It needs a link of 140 MB/s.
- **A backend commit every 30 ms,** with no audit and few collections, had 141 at 10× in one run. We did not get to measure it alone.
- **A link that all uploaders share can stay full after a slow moment.** In the model at 10× and 70 MiB/s, origins then send each write to several uploaders, and p99 is 5 s, before these changes and after. At 90 MiB/s it went from 207 ms to 142.

## Before and after, at 10×

`e2136dd8` and `2051d84b` ran alternately for 60 s each. Between them lie these changes, and those to [the catalog](r5-catalog-load.md) and [the holder](r5-hot-table.md).
Their p99 was 4,608, 605 and 177 ms before, and 545, 377 and 156 after. The host starved the first two pairs, which waited 290 to 680 s for its CPUs. So only one pair counts, and **that does not prove a gain.**

The same two builds ran alternately at 1× on 48 nodes with `--faults kill,pause,pause:uploader --fault-length 8s`, on a quiet host. Every promise held, and no stall has grown.

| other writers' longest stall, ms | before | after |
| --- | --- | --- |
| the holder is killed | 264, 182, 193 | 183, 177, 180 |
| the holder is paused | 771, 812, 747 | 750, 770, 715 |
| the uploader is paused | 413, 427, 387 | 409, 396, 418 |
