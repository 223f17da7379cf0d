# The peak day after the small changes

## The question

Written before the runs. [The first runs on separate machines](r7-where-the-time-goes.md) found four things that give way. Filters, uploaders, the catalog's compactions, the owner's uploads and the readers' caches have since been changed.
One machine makes a third of the load, and the hot table's holder and the catalog don't shrink with more nodes. So only separate machines can say:
**with those changes, what gives way first within 20 minutes of the whole load, and what does without the lookups?** The answer orders the larger changes.

**With the small changes alone, the whole load is held for under five minutes,** and lookups end it. **With one key for each swap and the index as well, it is held for ten,** and the hot group's holder ends it. [Five later runs](#on-worse-machines) had worse machines, and did worse. No run reached 20 minutes.

## The runs

[The rig](r7-a-rig-for-separate-machines.md) ran on 35 virtual machines: twelve nodes of eight cores, three catalog members and eight generators of six, and twelve stores of two, with one copy of each object.
Nodes had default settings, and so 8 GiB. Each row is one run with no fault. What was lighter than the target, or imitated, is [as before](r7-where-the-time-goes.md#what-was-lighter-than-the-target-or-imitated).

| run | build | load | p50 / p99 in ms while it held | what ended it | check |
| --- | --- | --- | --- | --- | --- |
| a | `136b5409`: the small changes | whole | 180-370 / 460-1,900 for each 5 s, from the 80th to the 245th second. Many lookups were refused all along. | Lookups' GETs passed the store's limit, and it collapsed at 290 s. We stopped it. | none |
| b | `c3da454d`: the same, and the index | no lookups | 160-250 / 400-770 for each 5 s, and one spell of 5 s at p99 | We stopped it after 100 s, since the next build was ready. | none |
| c | `6ef401c1`: also one key for each swap, and pushes | whole | 162-242 / 397-2,490 for each of the minutes 2 to 10 | The holder, in the eleventh minute. The rig ended the load after 729 s. | No write was wrong. Two followers of the hot table had not caught up 15 s after the end. |

Over all of run c's 729 s, a write waited 211 ms at the median and 19.8 s at p99. Lookups took 121 ms at the median, and 2.4% failed. In the minutes that held, hardly any did, and they made 550 to 1,400 GETs a second.
The hosts withheld 8% of the nodes' CPU on average, 19% of the worst node's, and half of it in the worst 2 s.

## Where the time goes

These are means and p99s in ms, by the nodes. The limits are those of the earlier entry.

| | limit | before, first minute | run a, seconds 110-250 | run c, minutes 3-5 | run c, minute 11 |
| --- | --- | --- | --- | --- | --- |
| **a write's wait,** p50 / p99 | **70 / 98** | 1,237 / 14,287 | 240 / 800 | **164 / 400** | 9,699 / 22,282 |
| origin's queue | 0 | / 96 | 5 / 80 | 3 / 20 | 10 / 152 |
| wait for a pack | 0 | / 150 | 5 / 25 | 4 / 11 | 4 / 19 |
| PUT | 57 / 85 | / 608 | 90 / 320 | **76 / 160** | 100 / 287 |
| earlier convoys | 0 | / 170 | 10 / 160 | **6 / 80** | 8 / 124 |
| dedup lookups | 0 | / 122 | 0 / 0 | 0 / 0 | 0 / 0 |
| wait for the next swap | 0 | / 2,017 | 40 / 320 | **14 / 80** | **630 / 2,650** |
| swap | 9 | / 252 | 60 / 250 | **31 / 90** | 105 / 484 |
| wait for a stamp | 0 | / 309 | 20 / 200 | 3 / 85 | 35 / 246 |
| bytes from the catalog, MB/s | | 120 | 135 | 8 | 10 |
| one garbage collection | | / 1,584 | 190 / 400 | 150 / 250 | 275 / 642 |

## What gave way

1. **The hot group's holder.** A trace of one swap's goroutine has 1 to 3 ms of encoding, 5.5 of imitated latency, 10 to 18 of waiting for etcd, and up to 4 of decoding. Inside etcd a transaction took about 3, so most of that wait is 200 KB crossing the network twice.
   The rest of `swap` is the result's wait for the node's one write loop, which was half busy. With one swap at a time, a holder on a slow host has little to spare, and once it is behind, retries keep it there.
2. **A wave of checkpoints set that off.** Quiet tables that were first written together became due together, and PUTs went from 400 to 1,100 a second for 20 s.
3. **Healthy nodes were evicted:** seven in run a, because their calls to a busy catalog were late, and in run c the hot holder, for one link that was silent for a moment. Its turn went to the slower node that later fell behind.
4. **Followers that had fallen behind did not catch up,** and read 13 million writes from packs.
5. **The first minute is bad in every run.** Each heap grows to 5.7 GB then, and the hosts withheld up to five cores of a node. We suspect that each new page is a fault in the host, since these machines give free pages back. The 128,000 connections are new too.

Run c's bill was $18,900 a month, or $0.073 for a million writes, with its collapse. Traffic between zones was $11,000 of that.

## The next questions

Written before the runs. Lookups now go to a finder in each zone, which was only compared at a small size. **Do three or four finders carry 5,000 lookups a second?**
A node's profile is full of cache misses and new pages, and these machines give a process huge pages only if it asks. **What do huge pages gain?** And, once the holder has been changed: **is the whole load held for 20 minutes?**

## On worse machines

Runs d to g had a second set of machines of the same sizes, and h a third. On both, the hosts withheld 3 to 5 of the worst node's 8 cores for minutes. **So the first two questions are still open, and the answer to the third is no.**

| run | build | what happened | check |
| --- | --- | --- | --- |
| d | `62af36d7`: three finders | Over 150 s, p50 633 ms and p99 29.7 s. 47% of the lookups failed. | No write was wrong. Followers had not caught up. |
| e | the same, with huge pages always | No gain. It had collapsed at 125 s, and 44% of the lookups failed. | the same |
| f | `a4b600a4`: the holder's changes, and every node a finder | It was behind from the start, with seven evictions, and was ended at 124 s while it caught up at 135,000 writes a second. | the same |
| g | `6ef401c1`, the build of run c | **It was behind from the start too,** with a median of 6 s after a minute. | We did not wait for it. |
| h | `0e22645c`: nearly today's | It caught up after 130 s, and held the rate until the 465th second. For each 5 s the median was 220 to 1,040 ms, and the p99 0.5 to 4.1 s. It then collapsed, and was ended at 600 s. | **Unknown.** The generators' files could not be copied, and we gave the machines back before we had seen that. |

We should have made run g first. We had blamed the finders for d and e, and changed them, before we knew that the old build failed there as well. **Builds can be compared only on the same machines.**

Run h's waits are one generator's. By the nodes' metrics, its means in the minutes that held were 95 to 115 ms for the PUT, 90 to 160 for the next swap and 66 for the swap, against 76, 14 and 31 in run c. No node was evicted until it had collapsed.

- **Nothing moves the catalog's leader off a starved host.** Its host withheld 1.9 to 3.4 of its 6 cores in two samples, and the nodes logged that the catalog was slow for most of the run.
- **The collapse began when two hosts withheld more:** 4.2 to 4.5 cores of one node, and 1.6 to 3.1 of another, which then took hardly any writes. Neither held a turn or made packs. By the bytes that they stored, they owned the two busiest tables, and went on doing so.
  The timed stages explain only a tenth of the waits then, so writes waited before them, or were refused. We have not traced which.
- **Quiet tables' checkpoints rose at the same time,** from 335 PUTs a second to 500 and then 640, as the catalog's room passed 0.77.
- **Nodes that are behind read the unfolded swaps from the catalog,** which then sent up to 119 MB/s in place of 8. That loads the catalog when it can least take it. About 1,300 swaps, or 140 MB, were unfolded at all times.
- **Memory is short.** Each node was at its ceiling of 6 GiB from the first minute, and collected every 3 to 5 s. In the collapse some did so every 1.5 s. The index had 0.4 GB by then, and will have 2.8 after an hour.

The hosts seem to withhold most from a machine that touches new memory: nodes in their first minute, and the catalog, whose file grows. `test/catalogload` met the same on a machine that had been quiet just before. That is a guess.
Touching all of a machine's memory before a run would test it. The warm-up could also grow more slowly, since every run began with a backlog.
