# Uploads: large writes apart, and a budget that needs no delivery

Unless it says "real processes", a figure is from the model of [the last entry on uploads](r2-3-uploads.md), with one seed.

## Large writes

A client that sent 1 MB bodies on 64 connections, with a store link of 20 MB/s, got 1,971 of 2,500 small writes refused on three real processes.
Its rows shared their packs, and so their timeouts.

Each node now has a second uploader, `bulk`, for its own large writes. It is the same type as the first, with no copies, an eighth of the packs, and
a bound on its bytes in flight. A write goes there if it is above 32 KB and would give its node over 256 KB of such writes in progress, so a flood of
100 KB bodies is treated like one of 1 MB. The small writes' p99 at the Harrowgate load, which is 44 ms alone:

| design | p99 beside the flood |
| --- | --- |
| A fixed 8 MB in flight. | Large writes timed out. |
| The bound halves after a slow pack, and grows after a quick one. | They still did, since copies of small writes took most of the link. |
| Also at most one early copy while bulk writes queue. | 71 ms, but 429 with a budget of 60. |
| **Also no copies of writes above 32 KB meanwhile.** | **69 ms; 124 with that budget, against 75 alone.** |

We first blamed the 429 ms on the number of bulk packs in flight, and three other thresholds for "slow" changed nothing. It was the copies of the flood's first writes.
Sending large writes to the cluster's uploader would bound them over all nodes, but they would queue on the peer link in front of small ones. That was not built.

On real processes no write is refused now, large or small. In nine runs on a busy machine, p99 went from 54 to 65 ms alone to between 84 and 128, and once to 318.
The median was 1.8 times, but four runs more than doubled, so that target is met only in the model.

Very uneven writes at 23 MB/s no longer split the uploaders. On 48 nodes p99 went from 71 to 47 ms, and from 105 to 86 on S3, for 260 PUTs a second instead of
237 to 249. The slowest write went from 124 to 205 ms, since bulk writes are not hedged.

## The budget

Nodes handed their balance to their uploader as deltas, so a lost message lost a debt. With 20% of messages lost and 30% of PUTs failing, the simulator's
seed 9 found more PUTs than were allowed or reported. Acknowledged deltas would need a protocol for changing uploaders. Instead each node
keeps sending its total of requests to the uploaders and the next two members, and each of those works out the cluster's one balance.

The steady state is the same: over 17 seeds with a budget of 60, p99 averaged 87 ms before and after, and 125 and 123 on S3. But a node that steps in no longer
brings an overdraft of its own. So with an uploader 400 ms away the budget is now kept where it was exceeded by 17 requests a second, and p99 is 169 ms instead of 134.

## Every rule, removed

Each of 66 rules was removed in turn, and 23 removals failed no test. Two of those also worsened no figure, and the rules were deleted: the packs in flight fell back after
a second of silence, and a write with three uploaders waited on through a longer silence. The rest have tests now, and all are in `test/planted/upload-*.patch`.
The package's own verdicts on the store went too, as did the id of a trial write and the two queues of deadlines. The avoiding of uploaders stayed, because a dead node sends
no notice that it is unfit. The package went from 1,108 lines and 35 constants to 985 and 22.

`Gap`, `Copies`, `RequestsPerPack` and `MinLate` are now settings. With a store of 7 ms, a gap of 10 ms and no copies, p99 is under 20 ms, and a killed uploader costs under 70.
`MinLate` is not derived from the store's latency, since it also has to cover a peer's scheduling delays.

## What is still wrong

- The bound on bulk bytes is for each node, and is never under one write. Many nodes that share one slow link can still fill it.
- A few connections whose writes stay within the 256 KB still share packs with small writes.
- The requests of a node that is cut off from the reporting member alone slow the other uploaders down, but are not reported.
- With a budget of 60, two uploaders that die together cost 467 ms instead of 352. On three nodes at five times the uneven load, p99 is 80 ms instead of 68.
