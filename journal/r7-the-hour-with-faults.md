# The hour with faults

**The peak day was not held for an hour through its faults.** The one attempt lasted through a rolling restart and a killed holder, and fell behind for good when a zone went silent in minute 31. No run that was read back lost, doubled or changed a row.
Two shorter runs before it found faults of the holder, which are mended. One after it had the reconnecting depots and the burst.

## The questions

Each was written before its run. [The first hour](r7-the-first-hour.md) had no fault, no burst and no Kafka producer, and one machine can make only a third of the load.

- **Run m:** which of the five events does the whole load not survive, and why? All are played in eleven minutes, since the budget allows only one more hour.
- **Run n:** with stranded writes in a room of their own, do eight nodes carry the load, and does a burst pass?
- **Run o:** with both of the holder's faults mended, is the load held for an hour through all five events, and do the promises hold?
- **Run p:** run o ended in its silent zone. What do the two events that it did not reach, the reconnecting depots and the burst, cost at the whole load?

All had the first hour's 47 machines, and what it imitated. Two of the twelve generators sent through Kafka's door, over TLS, as 166,000 idempotent producers.

## Run m: batches behind a missing one filled the holder

Its build was `7042e6f7` with the rig's `--kafka-generators`. The hosts withheld 12% of the nodes' cores.

| event | longest wait through a healthy node |
| --- | --- |
| twelve restarts | 1.3 to 5.0 s, and once 16.3 s |
| a killed holder | 3.7 s |
| a silent zone | **a collapse, which outlasted the fault:** 31,000 to 61,000 writes a second, and 13 million given up |

No write that was acknowledged was lost or doubled. A tenth to a half of each node's cores were idle meanwhile.

A third of the Kafka batches went to the silent nodes, and their producers' next batches waited at the holder for those. After 40 s each node had about 10,000 such batches, nearly all for the hot table.
A table may have 65,536 entries in its holder's queue. Once they filled it, the holder dropped all other writes of that table, **and the missing batches too.** Each tick also judged all of them again, which took a third of the holder's one goroutine.

- **Such stranded writes now have a room of their own,** of the same size. One that finds no place there is dropped, and its origin is told that it is blocked.
- A table with over 8,192 parked entries has them judged less often than every tick.
- **The generator was unfair too, and we changed it.** Its producers never left a silent node, and sent each batch to any node over shared connections. So waiting batches took all of those. At the peak day they now leave a silent node, as the HTTP depots do, and queue behind an overdue batch, as a real producer does. Other loads keep the harsher producers.

Run n had all three changes, so it does not show what each gains.

**Wrong guesses.** We first thought that HTTP writes were waiting for earlier sequence numbers, but those land in any order. We also blamed the door's choice of a connection to close, which took 13% of a node's CPU. That was a result of the collapse, at a limit of 20,000 descriptors.

## Run n: a new holder could not look up the producers' ends

This cluster's hosts were the worst so far. The median was 260 to 470 ms before any fault, and two of the catalog's three machines once had over half of their CPU withheld.

**Eight nodes now carried the load** for the zone's 70 s. The backlog was gone 35 s after the zone fell silent, and the median was then 0.4 to 0.8 s. Some writes waited 21 s, which includes those that were sent to a silent node first.

Half a minute after the zone was back, and before the burst, the hot table's turn left a starved host. **The cluster collapsed again,** and we ended the run without its read-back.

1. A holder kept 65,536 ends of Kafka streams for a table, and beyond that dropped them all at each checkpoint. So nearly each of the hot table's 8,000 batches a second needed a lookup, even with no fault.
2. A table could have 64 lookups in flight. Their answers pass through the holder's goroutine, which was up to 0.2 s behind after the handover. That allows a few hundred a second, and the waiting batches filled the queue.
3. While a node waited for the turn, or for a lookup, each event had it judge its whole backlog. In a profile of 5 s, a new holder spent 1.6 s on that and made no swap. It spent another second on asking the filters about writes, many of which it then dropped.

Its peers then took the turn or evicted it, and the next holder was as cold.

- A table now keeps 65,536 ends for each GiB of the smallest node, up to 524,288, and a crowd loses only its oldest.
- It may have 128 lookups in flight for each GiB, up to 1,024.
- The store's answer about an end outlasts checkpoints. A second reader found that each checkpoint had voided it, and a hot table has one a second.
- A long draft that makes no swap is followed by a rest, and a full one does not touch the entries that it has not reached.
- The filters are asked only about writes that find room.

**Not built:** loading all ends at once. They lie among the batches' own names in the runs, so that would need a new kind of object.

### What those changes gain

These are three alternating runs on a quiet machine, with and without both runs' changes to the holder. They were not timed one by one.

```sh
turntable bench --single-table --peak-day --door kafka --rate 15000 --depots 200000 --nodes 6 --probes= --followers 0 --cloud \
  --store-profile s3 --plain-rate 0 --warmup 25s --faults kill --fault-length 15s --duration 35s --give-up 20s
```

| | before | after |
| --- | --- | --- |
| p99, ms | 344, 379, 272 | 175, 144, 139 |
| longest stall, ms | 890, 637, 487 | 378, 558, 226 |

The old code did not collapse under this load, and a part of the kill's wait may have fallen into the warm-up.

**A harder fault makes both builds collapse, and we have not found why.** That is `--rate 20000 --faults pause-three --fault-length 10s --duration 22s --give-up 15s`, which freezes three successive holders of the six nodes.
All six runs had stalls of 25 to 27 s. Lookups are no longer the wait: their p99 fell from 2.5–3.7 s to 0.13–0.15. At the end the new code landed 3,400 to 4,200 writes a second, and the old 100 to 200.
Part of that is the generator's, whose producer sends nothing more once it has given a batch up. But 200,000 writes were waiting before any was.

## Run o: the hour

Its build was `10da18bf`, which also has [the readers' changes](r7-what-held-readers-up.md).

```sh
turntable bench rig plan o --nodes ... --catalog ... --stores ... --generators ... --copies 1 --collapse 4m --kafka-generators 2 \
  --events rolling-restart@10m,kill@20m,pause-zone@30m,reconnect@42m,burst@54m -- --duration 1h --warmup 1m
```

The hosts withheld 12% of the nodes' cores, **43% of the worst node's,** and 10 to 23% of the catalog's. No machine was chosen for its host. The rig ended the load after 34 minutes, once it had been behind for four.

| minutes | what happened | p50 of each, ms | p99 of each, s |
| --- | --- | --- | --- |
| 1 to 10 | | 202 to 356 | 4.0, 1.2, 1.2, 0.9, 0.7, 0.7, 1.7, 1.1, 1.2, 2.7 |
| 11 to 14 | the rolling restart | 309 to 705 | 10.7, 2.4, 1.3, 4.4 |
| 15 to 20 | | 350 to 864 | 9.6, 8.2, 26.6, 20.8, 1.8, 3.1 |
| 21 to 30 | the holder is killed in the first | 195 to 733 | 2.2, 1.0, 0.6, 3.4, 1.7, 12.5, 11.5, 9.8, 18.7, 22.3 |
| 31 to 34 | the silent zone | 8,716 to 60,031 | 60 to 70 |

Over the whole run the median was 422 ms and the p99 62 s. Of 203 million writes, 5.7 million were given up after a minute. Lookups had a median of 395 ms, and 2.0% failed. Followers were ten minutes behind at p99. There were 21 evictions.

| longest wait through a healthy node, s | of the first generator, which sent by HTTP | of all |
| --- | --- | --- |
| twelve restarts | 1.0 to 11.0 | 2.6 to 47.7; six were over 15 |
| the killed holder | 2.2 | 21.7 |
| the silent zone | 80 | 112 |

**So promise 4 was broken at all three events.** The starved node counts as healthy in those figures. We kept only the first generator's own report, so we don't know whether the longest waits were Kafka's.
1,003,030,717 rows were read back, and the record broke no other promise.

### Why it fell behind

The starved node was in the silent zone, but could not learn in time that it was a victim, so it ran on. It took almost no writes, and was evicted again and again. Name the zone in the plan to avoid that.

1. **For three minutes eight nodes took 78,000 to 86,000 writes a second, with a fifth to a half of their cores idle.** Nearly all of their connections had a write in progress, and each write took over a second.
   In round figures that was 250 ms for the PUT, 200 for the next swap, 80 for the swap and 210 for a stamp. Shared connections make the rate depend on that wait, where a million depots with their own would not.
2. **Then the hot table's checkpoints fell behind,** and its writes were refused. The retries brought 30,000 refusals a second to each node, which then lacked CPU. We did not trace why the checkpoints were late.

A write cost 391 µs with its reads. So eight nodes need 39 of their 64 cores, and about 14 more for the tunnels and the rig. **The roofline leaves room, but little once the hosts take a tenth.**

### What gives way next

1. **Stamps.** While all writes ride in lanes, the mean wait for a stamp is 2 to 3 ms. In the spells in which a starved node made packs of its own, it was 70 to 350 ms on every node, and 124 over the run.
   Our reading is that each such write makes an anchor, for which all later writes of the table wait. We did not test that.
2. **A starved node keeps its clients.** It diverts only a part of their writes, and the rest wait for seconds.
3. **The hot owner's checkpoints,** as above.
4. **Uploaders' PUTs** took 70 to 80 ms in good spells, and 200 to 300 under a backlog, with half as many packs.

## Run p: the reconnecting depots, and the burst

Its build was `bd8ee0b8`, for nine minutes. The hosts withheld only 3%. There was no eviction, and 311 million rows were read back right.

| | measured | target |
| --- | --- | --- |
| the first four minutes | p50 173 to 243 ms; p99 2,212, 586, 565 and 489 | 150 at p99 |
| 278,000 depots that reconnect within a minute | p99 649 ms for their own writes. The longest wait of any write was 3.7 s. | |
| twice the load for 60 s | 134,000 to 139,000 writes a second were taken. | 180,000 |
| normal waits afterwards | after about 85 s for the first generator, which sent by HTTP | 15 s |

**Its check failed,** since writes waited up to 80 s in the burst, and 1.8 million were given up. The rate then stayed at 94,000, which we put down to Kafka producers that had given a batch up.
Lookups had a median of 236 ms, and 0.6% failed. A write cost 405 µs, and a million cost $0.053 without CPU.

**Even these good minutes were slower than the first hour's,** whose median was 145 ms at 312 µs a write. The load now has Kafka's producers, the machines differed, and so did the build. We did not part those.

## Not run

Six nodes, since eight did not carry the load. An hour at a lighter load, for lack of time and budget.
