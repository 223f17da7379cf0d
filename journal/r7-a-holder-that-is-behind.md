# A holder that is behind

## The problem

[On twelve machines](r7-the-peak-day-after-the-small-changes.md) the hot group's holder fell behind in the eleventh minute, and never caught up. A group has one swap at a time, so its capacity is a full swap's writes over the time from one swap to the next.

These are from that holder's own metrics, for ten seconds each:

| | second 590 | second 680, behind |
| --- | --- | --- |
| writes a second | 53,000 | 51,000 |
| swaps a second | 31 | 7.7 |
| writes, and versions, in a swap | 1,700 and 76 | 6,600 and 110 |
| the call to the catalog, with its encoding | 24 ms | 50 ms |
| **from its answer until the machine took that** | **15 ms** | **78 ms** |
| versions that were foreseen | all | 59% |

So most of the time went by in the node's own queue. And four things grew with the backlog: that queue, the repeated forwards, the searches of the filters, and the waits for stamps.

## The changes

1. **A holder's events have a line of their own** (`write/inbox.go`). A swap's answer stood behind up to 4,096 events, most of them of the node's clients. Relays and forwards go in the same line as the answer, so the next swap still has all that came before it.
2. **The next swap leaves before the last one's results are made.** Making and sending them, and taking their writes out of the queue, now overlap its flight. Swaps with removals, and those of a holder that has a hold or is handing over, go as before.
3. **The filters are asked when a relay comes,** for the writes that no other goroutine has asked about.
4. **A checkpoint no longer has the backlog searched again.** Each did so, between two swaps, at 2.3 µs a write on the real holder. The names that a checkpoint adds are still in memory when its filters arrive, and those are searched instead.
5. **An origin does not forward writes that only stand in line.** It forwarded each after 0.5, 1 and 2 s. Now it waits while the holder is answering that table's earlier writes, for 2.5 s at most. A lost relay can so cost up to 0.5 s more.
6. **Convoys are merged only if swaps have too many versions,** or if another entry waits behind them. These swaps had too many bytes, so merging landed no more, and made each write wait for a stamp.
7. **A large swap is encoded on up to four cores.**

## What each gains

`go test ./internal/write/commit -bench BusyHolder` is one holder with a backlog of 30,000 writes. Its gap is the machine's time from a swap's answer until the next leaves. These are three runs on a quiet machine.

| | gap, ns a write | all of the machine's time, ns a write |
| --- | --- | --- |
| without 2, 3 and 4 | 1,040 to 1,129 | 1,332 to 1,469 |
| with 2 | 807 to 931 | 1,429 to 1,623 |
| and 3 | 699 to 740 | 1,352 to 1,472 |
| and 4 | 625 to 701 | 1,277 to 1,454 |

The gain of 4 is within the noise there. The benchmark's filters are imitated, and cost under a third of the real ones. The commits of 2 and 3 quote an earlier form of it, on a busy machine, in which the machine asked the filters about every write.

- **5:** an origin whose holder is 0.6 to 2 s behind forwards nothing for being overdue, once the first answer has come (`TestAHolderThatIsBehindIsNotSentItsBacklogAgain`).
- **6:** no write of the benchmark is in an anchor, where 79% were. The gap is the same.
- **7:** 6,400 writes take 3.6 to 4.8 ms, and not 5.4 to 6.5, on a busy machine (`BenchmarkEncodeSwap`).
- **1** was not measured by itself.

**On one quiet machine, all of them together show no gain in the clients' waits.** Six nodes of three cores took 45,000 writes a second for one table, and twice that for 6 s, in three alternating runs:

```sh
turntable bench --single-table --peak-day --rate 45000 --depot-tokens=false --probes= --followers 0 --nodes 6 --node-cores 3 \
  --cloud --catalog-latency 18ms --store-profile s3 --plain-rate 0 --warmup 8s --duration 16s --burst 6s --flood-after 4s
```

| | before | after |
| --- | --- | --- |
| p50 in ms | 816, 172, 128 | 143, 154, 148 |
| p99 in ms | 2,439, 718, 246 | 780, 488, 680 |
| writes a second in the burst, of 90,000 | 72,000, 84,300, 87,700 | 85,300, 87,300, 85,300 |
| a write's swap less a transaction, means in ms | 8.3, 5.8, 4.7 | 4.3, 4.3, 4.5 |

The worst run is gone, but the best was one from before. This load can't show what happened on twelve machines: the generator's 16,000 connections bound the backlog at under three swaps, and no CPU is withheld.

## What is left

If the answer's wait falls to a few ms, the holder above takes about 60 ms for a full swap, which is 110,000 writes a second. **That is an estimate, and only twice the load.** Nearly all of it is then the call to the catalog.

- **A second swap in flight** is what would give more. It was not built. One table has most of the writes, so the second must be judged against names and a head that have not landed, and a refusal must undo that. Copies are now never wrong, and nothing can undo them.
- **Larger swaps** would give about a fifth more at twice the size, by a line through the two columns above. A draft counts 116 bytes for a write that takes 32, but a bound that is certain can't count on compressed keys.

## A second look

Full swaps are rare in tests, so these were played with swaps cut to a few writes, in builds that were not kept.

- **In the simulator,** 1,200 drawn scripts had a slow catalog, short tails, swaps of 600 bytes that left through `SendSwap`, and results and uploads' events held back by up to 40 ms. With 4 broken on purpose they soon had a write land twice.
  As it is, three runs were still landing their backlog after 15 s. In 14 a Kafka batch was said to land twice, each time with a catalog that goes back, which the model of producers did not know of. [That has been settled.](r7-a-batch-that-landed-twice.md)
- **On real processes,** backlogs of up to 20 s with repeats or deletes gave no wrong answer, nor did paused, killed and drained holders. The race detector found nothing, and the history with replays held.

## A wrong turn

With 2, a step at first gave the swap's effect before the results. That changed the simulator's draws, and two scripts about uploaders missed their 300 ms by 1 and 2 ms.
One of them, `17-uploader-paused`, misses it under 19 of 300 seeds without these changes, and did under 20 with them. The effects have their old order again, the scripts are unchanged, and that margin was too thin.
Since [a stand-in gets less patience](r7-the-bill-follows-the-load.md), it holds under 400 seeds.
