# A new holder gets the last convoys again

## The problem

A killed holder stalled other writers for 419 to 442 ms, against a target of 250. Convoys that had been relayed to it were lost with it. Their origins forwarded the writes again, and those landed as anchors.
The next convoys then waited for the missing ones for a PUT and a half, became anchors too, and waited for their stamps.

## Options

| | |
| --- | --- |
| The holder acknowledges relays, or asks for a missing one. | Not built. Either needs one more kind of message. |
| **The uploader keeps its relays of the last 250 ms, and sends them to a new holder.** | Chosen. To the holder that is a repeated message, which it had to bear anyway. It may load some tables for writes that have landed. |

## What it gains

In the simulator, with 48 nodes, 3,000 writes/s and a store of 65 ms, this change alone gave these longest waits in ms, for three seeds.

| | before | after |
| --- | --- | --- |
| the holder is killed | 228, 238, 248 | 158, 153, 145 |
| the holder is drained | 153, 239, 146 | 144, 164, 148 |
| the uploader is killed | 283, 278, 281 | 259, 277, 246 |

On real processes we measured it only together with [skipped repeats](r5-skipping-repeats.md) and all else between the two builds. These are three alternating runs on a quiet 32-core machine, each with two kills:
`bench --plain-rate 0 --cloud --store-profile s3 --nodes 48 --warmup 6s --faults kill,kill --fault-length 2s --duration 11s`.

| | longest stall of other writers, ms | p50 | p99 |
| --- | --- | --- | --- |
| before, `b2ff5e6d` | 302, 294; 284, 287; 262, 295 | 137, 134, 132 | 221, 208, 197 |
| after, `514d242f` | 191, 155; 195, 208; 208, **259** | 78, 75, 76 | 113, 114, 134 |

These runs end before the store's slow moment. The older 419 to 442 ms came from runs that included it, and it alone makes writes wait 320 to 550 ms, with no fault at all. So that figure was probably not the kill's.

## What is left

- The dead node's own writes are refused, so a convoy that has one is still an anchor.
- After a killed uploader, a write waits for its detection, a second PUT and a stamp.
- A paused holder is replaced only after about 600 ms, when those relays are forgotten.
