# Two uploaders for the peak day, and hedging beside refusals

The figures are **modelled**, unless they say otherwise: the real upload machines in virtual time, on 12 nodes with the latencies of `--store-profile s3`, for 10 s without its slow moment.
A pair is p50 / p99 in ms until a write, and all that its uploader was sent before it, is durable. CPU is free. Each figure is one run with one seed.

## The problem

Uploaders split above 16 MiB a second each, and share 250 packs a second. On the peak day one group has about 70% of the bytes. So the second split took a tenth off the busiest uploader,
and doubled both the gap between its packs and their size. A PUT takes 20 ms longer for each MiB.

## What each change gains

| | 100,000 writes/s | 200,000 | 300,000 | packs a second | MB/s stored |
| --- | --- | --- | --- | --- | --- |
| before: four uploaders | 80 / 120 | 85 / 127 | 91 / 141 | 250 | 102, 164, 212 |
| two uploaders | 71 / 100 | 76 / 107 | 83 / 114 | 250 | 114, 173, 251 |
| and a pack for each 160 KiB | 70 / 98 | 71 / 99 | 73 / 103 | 250, 338, 364 | 115, 186, 214 |
| **and three copies** | **69 / 96** | **70 / 100** | **73 / 103** | 250, 341, 357 | 91, 155, 233 |

On 48 nodes the standard load is unchanged at 55 / 76, and ten times that at 69 / 95. At 22 times it goes from 86 / 120 to 70 / 98, for 363 packs in place of 250.

Two uploaders also carry twice the peak day without a split, so a burst moves no lane. The limit that is left is the 24 packs in flight, which keep a gap above 4.4 ms.

## Which nodes do so

An uploader with 64 MiB a second hashes and sends three times that, which a node of one core can't. So the limit after the first split is 16 MiB for each 2 GiB of the smallest member's memory, up to 64.
Each node's own cores would be a better measure. But a large uploader would then undo the splits of a small one every four seconds, and the view tells only of memory. For the same reason the rule waits for format 7.

**What failed.** The new gap and copies at first held for every uploader. Three small nodes at ten times the load then lost 3 ms or more at p99 on cloud latency, and at 22 times made 362 packs. So they hold only above 16 MiB a second, on large nodes.

**One uploader** for the whole peak day is about as quick in a model. We did not build it: 100,000 writes and 130 MB a second through one node leave no slack.

## On twelve machines

In one run of the whole peak day, two uploaders carried 80,000 and 20,000 writes a second, with 125 packs a second each, for ten minutes. A write took about 80 ms from its first PUT until it was durable, and 200 at p99.
The busier one stored only 1,000 to 1,400 bytes for a write, its maintenance included, so it probably often made two copies and not three.

We guessed that each stall of the process passes for a queue, since it makes all packs in flight slow. Counting only the packs after those did keep the copies, at 4.3 in place of 3.3 in a model with stalls of 30 ms.
But p99 went from 210 to 220, and with stalls of 10 ms from 123 to 122. [The stalls themselves](r7-the-last-milliseconds.md#why-a-tenth-of-the-cpu-makes-p99-several-times-as-long) set it, so that change went.

## Refusals

One `SlowDown` stopped all copies for 3 s. At 250 PUTs a second, 1% of refusals so stopped them for good, just when they would have hidden the retries.
Now the copies shrink with the share of the node's last 100 requests that were refused, to none at a quarter. From there on all is as before, for 3 s: no copies, no second uploader, and admission takes waits for overload.

| p99, without order | no refusals | 1%, before | 1%, now | 10%, before | 10%, now |
| --- | --- | --- | --- | --- | --- |
| 30 writes/s | 72 | 117 | 72 | 132 | 74 |
| 3,000 | 76 | 123 | 75 | 135 | 81 |
| 30,000 | 95 | 130 | 95 | 142 | 95 |

Copies would also help a store that refuses 30% at random. But a node can't tell that one from a store that is short of bytes, which they would harm.

## A result that overtakes its write

An uploader answers the origin and relays the convoy at once. If the origin was held up, the holder's result could come first, and was dropped. A busy origin does not forward a relayed write, so it then waited 500 ms.
In five runs of six nodes with 10,000 tables, one second in nine had such a write. With a prototype that forwarded those writes at once, none of 44 had.

The origin now keeps its last 8,192 or more such results. One that names a version answers the write, which saves the prototype's round trip too. Any other may be of an earlier upload of the same attempt, so it only has the write forwarded.
The results are dropped when the catalog's history changes. This build was tested, but not timed.

## Encoding a convoy once

Each pack's index was encoded anew, with every convoy that it had a copy of. A convoy is now encoded once, and a pack adds only its place. With lists made at their size, and no search for a table's convoy,
`BenchmarkBusyUploader` went from 1,817, 1,865 and 1,586 ns a write to 1,542, 996 and 911 in alternating runs on a crowded machine, and from 1,292 bytes of garbage to 750. The parts were not timed apart.

That is under 1 µs of a write's CPU, but it is on the one goroutine of the busiest node. What is still done for each copy is to gather its rows, hash them for the signature, and send them.
