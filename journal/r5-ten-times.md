# Ten times the load: where the wait went

## The problem

At 10× on 12 nodes with S3 latency, p99 was [264 to 301 ms](r5-one-wait-measured.md), where the model gave 118 and the target is 130.

## Method

A scratch build timed each stage in every process, and the catalog's leader timed each kind of call. It ran
`bench --plain-rate 0 --nodes 12 --scale 10 --cloud --store-profile s3 --warmup 6s --duration 20s` on a 32-core virtual machine, without the read-back.
**Each row below is one run,** and the host had other tenants, so differences under about 20 ms in p99 prove nothing. The stages' figures are steadier.

## The stages

Two runs before any change, as p50 / p99 in ms:

| stage | first run | second run |
| --- | --- | --- |
| the client's wait | 112 / 297 | 102 / 175 |
| upload, at the origin | 78 / 120 | 73 / 111 |
| … a block's wait for its pack | 8 / 9 | 8 / 9 |
| … from its first PUT until a copy is durable | 70 / 111 | 65 / 104 |
| … what the store's real hashing and disk add to one PUT | 6 / 28 | 3 / 11 |
| commit, at the origin | 29 / **199** | 25 / **100** |
| … in the holder's queue, for earlier convoys and the swap in flight | 9 / 94 | 8 / 50 |
| … the catalog's transaction, with its imitated 5 ms | 13 / **75** | 12 / **41** |
| from the result to the answer, stamps included | 0.3 / 3 | 0.2 / 2 |

**Wrong guesses.** The machine's one goroutine was busy for 15 to 22% of the time, on uploaders and holders alike. Under 0.05% of writes waited for a stamp.
The nodes' collectors took 2 to 13% of a core. The generator was 2 to 4 ms late at p99. So neither the one goroutine nor the second forward of each write limits this load.

In most seconds p99 was 140 to 160. Every few seconds the catalog stood still for 50 to 150 ms, and that made the run's p99.

## Five suspects

1. **The benchmark gave each catalog member two cores.** The leader averages 1.3, but its collector and its audit, which runs for 0.3 to 0.6 s, then starved the loop that applies swaps.
   This was a fault of the set-up and not of a deployment. `bench` now gives a member one core for each 5,000 writes a second, from two to six.
2. **A checkpoint trimmed its tail in one request,** of 900 keys on average. etcd applies nothing else meanwhile. We tried pieces of 128, and took them back: see below.
3. **Stamps that no one waits for were hedged like writes.** Each copy ended in up to 900 KB of the version log, and so did each pack with a checkpoint's pointer.
   Some node then caught up with the log every 5 to 10 s, which reads megabytes from the catalog and held swaps for 40 to 110 ms.
   By a reading of the code, the copies filled the log's window, one without the log won, and the holder stored its stamp itself. Once the uploaders have split, such a stamp now gets one pack, and a pointer gets no log.
4. **One burst doubled the uploaders for good.** They split on a third of a second above 16 MiB a second, and joined only below 4. With four uploaders in place of two, the gap between packs is 16 ms,
   and the upload took 87 / 142 ms in place of 76 / 108. They now split on a load that has lasted a second, and join below 7.5.
5. **The imitated store's slow moment** lasts 300 ms, and comes 30 s after the store starts. That is at the very end of this command's 20 s, so some runs have it and others don't. It is then 1.5% of the run, and sets p99.
   A run at 1× that had it gave 215 ms, although p99 was at most 112 in every other second. A run of a whole minute always has just one.

| build | p50 / p99 | the transaction | catch-ups among the worst stalls |
| --- | --- | --- | --- |
| before, five runs | 101–132 / 175, 189, 199, 297, 305 | 12–13 / 41, 75 | yes |
| six cores for the catalog | 101 / 152 | 12 / 28 | |
| the same, but the generator stalled in the warm-up, which left four uploaders | 109 / 373 | 11 / 42 | yes |
| and the trim in pieces | 97 / 144 | 11 / 28 | three |
| and one pack for an unawaited stamp | 100 / 144 | 12 / 28 | none in four runs, and one after a slow moment |

Then the builds without and with changes 2 to 4 ran alternately, both with six cores for the catalog, for 16 s so as to end before the slow moment. The host was busy, and made the generator late.

| | p50 | p99 | the generator's lateness, p99 | versions a second | the catalog's CPU, ms a write |
| --- | --- | --- | --- | --- | --- |
| without | 118, 101, 97 | 422, 161, 148 | 207, 4, 3 | 7,511, 9,578, 9,615 | 0.092, 0.097, 0.096 |
| with | 115, 106, 101 | 219, 171, 159 | 17, 5, 4 | 9,497, 9,585, 9,583 | 0.100, 0.105, 0.104 |

**So nearly all of the gain is from the set-up, and none of the product's changes shows in p99.** The trim's pieces cost the catalog 8% more CPU, so they went.
The third change stays for the catch-ups that it removed, and the fourth because the two worst runs, of 373 and 422 ms, had the 7,500 versions a second of four uploaders. Their generators were late too.

At first the third change held at every load. `TestWritesAndReadsKeepUpWithTheirLoadOnASlowStore`, which allows 15 s, then failed once on a crowded machine, with its message not kept.
Its longest wait was 10.9 to 14.7 s in 14 other runs, against 10.5 to 13.3 in 11 runs without the change. So below a split, stamps are hedged exactly as before.

## What did not help

| | p50 / p99 | upload | why not |
| --- | --- | --- | --- |
| four copies of a write in place of three | 103 / 179 | 79 / 117 | A pack's PUT takes 20 ms for each MiB in the profile, and about 13 more in the bundled store. |
| five copies, and etcd's backend committed every second | 111 / 304 | 85 / 125 | The same, and longer commits. The catalog had two cores. |
| one uploader with four copies, and commits every 25 ms | | 79 / 110 | Its packs have 630 KB. The catalog had two cores. |
| twice the packs, for $3,000 a month more | 99 / 196 | 67 / 102 | Versions rose from 9,600 to 11,500 a second, and the commit lost what the upload gained. |
| the stores and the catalog in memory, which is no option | 91 / 135 | 72 / 107 | It shows that the one shared disk costs about 8 ms. |

## Against the last release

`52f489f5` and `34786351` ran alternately, three times each, with every row read back and no check failing. Both had the newer build's generator and store, and so **the same cores for the catalog**:
six at 10×, and two at 1×. The runs lasted 60 s at 10× and 55 s at 1×, so each has one slow moment.

| | | p50 | p99, all tables | p99, hottest | p99.9 | nodes' CPU, ms a write | $ a month |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 10×, 12 nodes | before | 180, 171, 170 | 267, 247, 238 | 265, 247, 238 | 475, 438, 418 | 0.39–0.40 | 7,966, 8,085, 7,951 |
| | after | 98, 101, 97 | 199, 196, 170 | 210, 210, 171 | 435, 486, 420 | 0.43–0.44 | 8,720, 8,753, 8,747 |
| 1×, 48 nodes | before | 136, 135, 133 | 186, 173, 172 | 194, 172, 174 | 388, 342, 345 | 1.19–1.40 | 3,937, 3,949, 3,940 |
| | after | 75, 75, 73 | 106, 111, 107 | 106, 116, 114 | 262, 299, 264 | 1.15–1.26 | 3,955, 3,980, 3,946 |

**Both targets are missed,** 130 at 10× and 100 at 1×. The gain over `52f489f5` is that of [one wait](r5-lanes.md), which the starved catalog had hidden at 10×.
There it costs a tenth more CPU and 9% on the bill. One node reached 811 MiB in the first run, against at most 420 in the other five, and we don't know why.
At 1× the bill is 0.4% larger, and the median second's p99 is 99 ms in each run. At 10× most seconds have 125 to 170, and the slow moment's has 480 to 540.

## A third of the peak day

One scratch run, unchecked, of `--peak-day --scale 0.33 --nodes 6` with the same 6 s of warm-up, kept up with the load on 23 cores. The clients' p99 was 2 s, and the nodes' own 318 ms.
From the twelfth second on the nodes' was 131 to 190, so the warm-up was too short, probably for the TLS handshakes. No longer or larger run was made.

## What is left

- **The upload's p99 is 107, where the model has 94,** and the commit's median is 18 to 21. The model has no cost for hashing, for the disk or for etcd's load.
- **The catalog still pays for each table in each swap.** One record for a swap would cut its 19,000 puts and deletes a second to a few hundred, and would let more packs pay off.
  It changes every reader of a tail, and was not begun.
- **A slow moment costs more than its 300 ms.** In a run of 50 s, origins sent 4,400 writes to a second uploader, those made anchors, and 6,800 writes waited for a stamp.
  That run's p99 was 217, and its median second's about 145.
- **From idle to 10×,** the first second has a p99 of 340 to 480 ms, and the second of 125 to 490. In the final runs they had 307 to 346, and 268 to 322. The target is 250 from the second on. About 10,000 writes wait twice while lanes open.
