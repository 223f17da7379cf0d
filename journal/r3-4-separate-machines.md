# Ten, thirty and a hundred times the load, on separate machines

[The figures and conditions](r5-earlier-separate-machines.md) have their own page. This one has what went wrong on the way. Each figure is one run.

## Two hot tables drew one owner

The first run at 30× (`4b1b915`) held for a minute and then collapsed, to a p99 of 61 s and 39 million 429s. One two-core machine owned the two hottest tables and the ninth.
It was at 100% measured from outside, fell behind with their checkpoints, and both tables were refused from then on. `e278847` collapsed on the same machines too.
Owners are picked by hashing, so two of five hot tables share one of 32 members in over a quarter of all views. The next run was lucky, and held.

| option | verdict |
| --- | --- |
| deal tables out by their ids | It would suit only a benchmark whose hot tables are made first. |
| each node judges from the writes that it takes | Nodes would disagree near any threshold, and split a table's copies. |
| holders announce rates, or the catalog keeps them | It adds to the write path, or to the stored format. |
| **each owner announces its tables that take over 2 MiB/s** | The owner sees all of a table's writes anyway. Hot tables then pick in the order of their ids, each avoiding those before it. |

At 1× no table is hot, and no message is sent. Hot tables are kept apart only from each other.

## After a loss of power, repeats kept the holders busy

The first run of that fault **failed**: the backlog took 90 s to clear, and one write waited 74 s. Repeats that had waited in their clients came after their names were archived,
and each cost its holder a GET, 1,500 a second. That made it slow, so more repeats came late. A bucket of the dedup index holds 256 names, so nodes now keep 32 MiB of those that they have read.
The same run then made 0.018 GETs a write in place of 0.12, and stalled for 13 s. Keeping names in the holder's memory for longer would not have helped, since a rolling restart keeps changing the holder.

![p50 and p99 in the run that failed](r3-4-separate-machines-power.svg)

## After the loss of a zone, healthy pack stores seemed away

That stall was 12.2 s, and so within the limit, but 17 of the 32 healthy nodes had refused writes. A third of the tables had new owners, who fetched their tails from the pack stores at once.
Reads that queued in the store's client counted as late and were hedged, the losers were cancelled, and one store logged 11,700 broken TLS handshakes. The look that shows a store to be there
waited in the same queue. A node now has at most 32 reads of packs under way, counted before they are timed.

## Four groups are the ceiling at 100×

With four groups the cluster took 300,000 writes a second for some 20 s, with a p99 of 4 s, and then collapsed. We stopped that run, so its rows were not checked.
The slowest holder made 9 to 14 swaps a second, where a swap holds about 6,000 writes at most. Its one goroutine was 80% busy, mostly with misses of the processor's cache in the dedup index,
and its machine had lost two cores to other tenants. Once the queue was long, going through it on every tick took a tenth of that goroutine's time besides.

| groups | swaps a second | a write's commit, on average | p99 over two minutes |
| --- | --- | --- | --- |
| 4 | 170 | 300 ms, and rising | collapsed |
| 16 | 810 to 930 | 40 to 46 ms | 387 ms, and 150 to 350 in most seconds |

The trial changed only `table.Groups`. All 810 million rows were counted, no write was refused, and no node used more than 2.5 of its 8 cores. The catalog's leader used 2.4 of 4.
What was left of the tail also showed in a plain commit, whose p99 was 730 ms, so it is probably the store's or the generators'.
The number is now [the operator's choice](r3-4-groups.md), `--groups`.

A second run with 16 groups, on `6d63176` and busier hosts, **fell behind**. The hottest table's holder had about 37,000 writes a second, on a machine that lost two of its eight cores.
Its swaps took 91 ms where the others' took 23 to 30, and it made 8 a second. Its goroutine was half busy, and a sixth of that went on going through its queue on every tick.
It still had the turn when we looked, after 75 s, since waiting for a CPU does not make a node unfit. Passing the turn on when a queue only grows is the next thing to try; 32 groups would take only a tenth off that holder.
We stopped the run when its load ended, so its rows were not checked.

On the same machines 60× held its rate, with a p99 of 413 ms. We then ran 40×, but lost the generators' reports, so it counts for nothing. The nodes' own coarse histograms put its p99 at 240 to 290 ms.

## The drift at 10×

The first run of 20 minutes (`4ac4067` and two fixes) had a p99 of 267 ms. Its middle second rose from 117 to 145 ms after eight minutes, and one minute had 307.
We ran it again on `6d63176`, and recorded every node's stages and every machine's CPU each 30 s. The middle second again rose, from 115 ms to about 140, but there was no bad minute, and p99 was 138.

| suspect | what the record shows |
| --- | --- |
| the dedup index | A holder made 9 to 14 GETs a second from the second minute to the seventh, when the rise had begun. |
| the heap | No node passed 407 MiB, and the mean node's CPU went only from 0.21 to 0.24 of a core. |
| deleting packs | It begins after four minutes, and takes half a core of SeaweedFS's filer. An upload's mean went from 40 ms to 42. |
| SeaweedFS's vacuum | It began in the 16th minute. In some half minutes after that an upload's mean was 44 to 46 ms, and its p99 up to 35 ms longer. |
| **the catalog's machines** | A commit's mean went from 21 ms to between 24 and 32. The time between a holder's swaps went from 11 ms to between 12 and 17, and followed the steal time of the leader's machine, with a correlation of 0.84 over 40 samples. |

With no steal it was still about 12 ms late in the run, so 1 ms a swap may be etcd's own, or the host's caches. A second cluster with pack stores ran at the same time on other machines, and its commits stayed at 20 to 23 ms.
So we found nothing of ours to fix. The first run's bad minute remains unexplained: it fell in the 18th minute, so the vacuum may have caused it.

Two changes to uploads were tried, and neither was kept.

| change | for | against |
| --- | --- | --- |
| Spend the bytes for copies on the slowest packs, by shortening the wait before a copy while bytes are spare | In the model, an upload's p99 at 10× went from 78 ms to 71. | With S3's latency it went from 80 to 91 at 1×. |
| Let uploaders join below 6 MiB/s in place of 4. The rush of a cold start leaves 10× split further than it needs, for good. | Nodes whose uploader had half of the load waited 39 ms on average, and those whose had a quarter 44. | With pack stores, in the minute when only two uploaders were left, one managed 53 packs a second of 71, and the tail was longer. |

## Wrong guesses

- **That the uploads set the tail.** At 10× the usual settings gave a p99 of 136 ms. Three times as many bytes for copies gave 135, and that with twice the packs was worse, since the store slowed down.
  At 30×, twice the packs and twice the bytes for copies gave a p50 of 75 ms in place of 86, and a p99 of 163 over a minute, as the usual settings do in a quiet minute. We kept none of it.
- **That SeaweedFS is quick enough to add the latency to.** Across tunnels a PUT of 400 KB takes it 20 ms. With 25 ms on top of that, 10× had a p99 of 140 to 200 ms in most 5 s spans, and 30× one of 704 ms over five minutes.
- **That half-idle generators are enough.** After a hiccup of 300 ms a generator opens thousands of TLS connections, and needs 2 s to recover. Some of these spikes showed in only one or two of six generators.
- **That one eight-core generator can go from idle to 12×.** It was late by up to 1.2 s while it opened connections. p99 was 684 ms without TLS and 4.2 s with it, and 2.4 and 2.9 s for `e278847`. The figures are from three.
- **That the benchmark had hung.** After 20 minutes it spent six more deleting its plain commits' 240,000 objects from SeaweedFS, silently and with 13 GB in use. That spoilt the next run from the same machine.
- **That every shard can read every row back.** At 30× that is 95 GB for each.

## Lost packets

Links within the cluster already waited 50 ms before sending again, to stay above Linux's 40 ms for a delayed acknowledgment. But the same option shortens that delay at its own end, and both ends set it, so it is now 20 ms.
We did not try quick acknowledgments, for the same reason. The nodes' end of links to clients would gain 22 ms more, and the link to the store alone nothing that we could see (114 ms against 116).

## One bad machine

In the first 20 minutes at 10×, one machine lost over a quarter of a core to other tenants. It evicted six healthy nodes, one at a time, each because "its link to one member is broken".
That member was itself. The node that keeps losing links should be the one to go, and now is, after its second win.
We allow two because a healthy holder may well meet one bad peer, and a node that may not win waits 2.6 s and then leaves.
