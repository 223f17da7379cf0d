# Ten, thirty and a hundred times the load, on separate machines

[The figures and conditions](../docs/separate-machines.md) have their own page. This one has what went wrong on the way. Each figure is one run.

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
The number is [now a flag](r3-4-groups.md).

## Wrong guesses

- **That the uploads set the tail.** At 10× the usual settings gave a p99 of 136 ms. Three times as many bytes for copies gave 135, and that with twice the packs was worse, since the store slowed down.
  At 30×, twice the packs and twice the bytes for copies gave a p50 of 75 ms in place of 86, and a p99 of 163 over a minute, as the usual settings do in a quiet minute. We kept none of it.
- **That SeaweedFS is quick enough to add the latency to.** Across tunnels a PUT of 400 KB takes it 20 ms. With 25 ms on top of that, 10× had a p99 of 140 to 200 ms in most 5 s spans, and 30× one of 704 ms over five minutes.
- **That half-idle generators are enough.** After a hiccup of 300 ms a generator opens thousands of TLS connections, and needs 2 s to recover. Some of these spikes showed in only one or two of six generators.
- **That every shard can read every row back.** At 30× that is 95 GB for each.

## Lost packets

Links within the cluster already waited 50 ms before sending again, to stay above Linux's 40 ms for a delayed acknowledgment. But the same option shortens that delay at its own end, and both ends set it, so it is now 20 ms.
We did not try quick acknowledgments, for the same reason. The nodes' end of links to clients would gain 22 ms more, and the link to the store alone nothing that we could see (114 ms against 116).

## One bad machine

In the 20 minutes at 10×, one machine lost over a quarter of a core to other tenants. It evicted six healthy nodes, one at a time, each because "its link to one member is broken".
That member was itself. The node that keeps losing links should be the one to go, and now is, after its second win.
We allow two because a healthy holder may well meet one bad peer, and a node that may not win waits 2.6 s and then leaves.
