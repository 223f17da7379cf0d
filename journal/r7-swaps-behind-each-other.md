# Swaps behind each other

## The problem

[On twelve machines](r7-the-peak-day-after-the-small-changes.md) the hot group's swap took 31 to 66 ms, and the wait for the next one 14 to 160. With one swap at a time, a group's capacity is a full swap over its round trip.
A holder whose host withheld CPU made 13 and then 3 swaps a second, and a full one has 6,600 writes.

## The design

A busy holder sends a swap behind those in flight: three at once, or six while a full one's worth is waiting. [pipeline.go](../internal/write/commit/pipeline.go) has it, and [spec/pipeline.pml](../spec/pipeline.pml) holds in 144,000 states and fails without each of its four guards.

- **Nothing is undone.** [The earlier entry](r7-a-holder-that-is-behind.md) feared that copies would have to take versions that may not land. But a draft already judges a table's second convoy behind its first, without touching the copy. So the second swap is drafted as the rest of the first.
- **The head is not enough.** If the first swap is refused, the holder's next makes the same head with other versions, and a late second would land on that. So a busy group's swaps store a serial number, which the one behind compares.
  A new ticket after each refusal would need no key, but it needs every peer's acknowledgment, just when a view has changed because some are silent.
- **Coming too early settles nothing.** etcd serves requests side by side, so a swap may overtake its parent. It is then sent again. A head start of 1 ms makes that rare.
- **Only 64 waiting writes are worth it.** So the Harrowgate load makes no more transactions than before.
- **Behind an anchor only with a backlog.** A version behind an anchor in flight is an anchor too, which would never end. But a new holder gets its backlog as forwards, and needs the capacity most.

## What it gains

Three alternating runs on a quiet machine, of the first form of it and nothing else:

```sh
turntable bench --peak-day --scale 0.4 --depot-tokens=false --probes= --followers 12 --nodes 6 --cloud --catalog-latency 18ms \
  --store-profile s3 --plain-rate 0 --warmup 10s --duration 15s
```

| in ms | one swap at a time | swaps behind each other |
| --- | --- | --- |
| wait for the next swap, mean | 13.5, 11.7, 11.6 | 5.6, 4.6, 4.4 |
| swap, mean | 29.8, 25.2, 24.9 | 27.4, 25.1, 25.4 |
| wait for a stamp, mean | 0.3, 0.1, 0.0 | 2.6, 0.6, 2.0 |
| a write, p50 | 139, 120, 120 | 122, 113, 115 |
| a write, p99 | 431, 328, 357 | 471, 402, 348 |
| the catalog's CPU for a write | 0.064, 0.064, 0.063 | 0.068, 0.071, 0.072 |
| swaps refused, of about 4,000 | 0 | 27, 15, 1 |

**The p99 was no better, and in two runs worse.** More writes waited for a stamp, which led to the anchors below. The final form was not timed on a quiet machine, and no run has shown its capacity on a starved host.

On twelve machines at the whole load, a build with it (`a11297db`, without the later changes here) had means of 2 to 7 ms for the next swap and 19 to 23 for the swap, where an earlier one had 14 and 31.
That build had others' changes too. Each group made 60 to 100 swaps a second, of which up to 3% came too early, and 6 to 14% while roles moved.

In the simulator, with a catalog 24 ms away and 2,000 writes a second, p50/p99 go from 84/113 to 73/94 ms if swaps arrive in order. If a fifth overtake their parents, the p99 is 131 to 140. On a machine far short of CPU, 2 to 9% did.

## Where the anchors came from

On twelve machines the holders made about 15 anchors a second, and 2 to 5% of all writes waited for a stamp. A build that logged each one's cause ran at a tenth of the load on a busy machine. Of its 49 in 20 s:

- **32 were forwards that had outrun their convoy's relay by 20 ms,** and so went alone. More frequent drafts made that likelier. While relays keep coming, an entry now waits as long as a convoy does for the one before it.
- **17 followed those.** Nothing noted the overtaken convoy, so the next waited for it in vain and was disbanded.

One run afterwards had none, and the p99 of the wait for a stamp went from 106 ms to 0. Another, on a machine so starved that lanes changed, still had 1,300.

## The holder's work on a write

A profile of the real holder had a third of the machine's time in the queue's map, which never shrank after a backlog, and which each tick went through. And a queued write took 720 bytes, for fields that appends don't use.
With a table that keeps an origin's attempts together, and about half the bytes, `BenchmarkBusyHolder` has 1,020 to 1,210 ns a write where it had 1,820 to 1,940. Those are three alternating runs on a busy machine.

## A swap's bytes

A write takes 33 bytes, of which about 30 are its name, digest and checksum. But a version of one write took 293, since a pack's name lists its tables and has 180 bytes at the whole load.
A swap now has each name once, in its directory, and such a version takes 119 (`BenchmarkEncodeSwap`). By arithmetic that is a quarter of all swaps' bytes, and a seventh of the hot group's. Folded lists still have whole records.

**Large versions that name their convoys were not built.** They would take about 2 of the 11 MB that the catalog is sent each second, and half of the hot group's swap. But every reader of a tail would need the store when the holder is gone, and a lost pack would take its versions' records with it.

## Trying to break it

`TestSwapsBehindEachOtherMeetFaults` holds a busy table's swaps back until it has one and the one behind it, and only then reorders them, loses them, or kills, pauses or drains their holder. So it needs only 400 writes a second.
A build that sent a swap behind another from one waiting write, and delayed one in eight at random, also went through fault tests, replays and the rolling upgrade. No promise broke.

- **The longer stalls below did not come back.** At the dropped test's load, a kill or a restart stalled writers for 1.0 to 1.3 s with several swaps and 1.0 to 1.6 with one, in four pairs of runs side by side. That machine was busy but not starved. In the simulator, with starved nodes or a stuttering catalog, their longest waits were within 0.5 s of each other.
- **Slow swaps can keep a table of many Kafka producers on anchors,** and so on one swap at a time. With swaps of 500 ms and a checkpoint every 2 s, each draft disbanded a convoy, and merged all behind it.
  Probably its names are looked up only by that draft, when the convoy is already overdue. That is not proven, nor mended, and the test has no Kafka load for this reason.

## Wrong turns

- **Sending all swaps again when one came too early** gave some two live copies. The second's refusal could overtake the first's answer, and have every table loaded again.
- **The simulator once saw two holders.** Its own list of swaps in flight had taken "too early" for an answer that settles.
- **A fault test on real processes was dropped.** It needed 1,500 writes a second and a catalog 150 ms away, and three of nine runs on a starved machine broke the 15 s. Six more such runs stalled for 7 to 11 s with one swap at a time, and for 10 to 14 with several.
  Most of that was admission's, and it began before any fault. With less on the machine, both stalled for under 1.6 s.
