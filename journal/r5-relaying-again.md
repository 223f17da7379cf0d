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

## What is left

- The dead node's own writes are refused, so a convoy that has one is still an anchor.
- After a killed uploader, a write waits for its detection, a second PUT and a stamp.
- A paused holder is replaced only after about 600 ms, when those relays are forgotten.
