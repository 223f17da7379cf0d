# A crowd that gives up after a second

**The problem.** [Earlier work](r5-crowds.md) left one collapse: with 1 s of patience, 12,000 depots stopped a node of one core for good. It acknowledged about 50 writes a second, of the 5,800 that it can.

A profile of that state showed why. The node held 16,000 connections, which was its limit, and over 3,400 more waited in the kernel. It accepted and closed 12,000 a second, at 80 µs each.
Handshakes got 3% of the core. So the queue for handshakes, which lets new ones pass, was never the limit: the work in front of it was.

## Options

| option | verdict |
| --- | --- |
| Make accepting and closing cheaper | Not built. Their system calls alone took a quarter of the core, and a crowd four times as large would take all of it. |
| Always keep the kernel's queue short | Not built. Patient depots that reconnect together would each lose a second or more, and one address's flood would keep its neighbours out. |
| **Keep it short while many addresses are giving up** (`door/crowd.go`) | Chosen. The kernel then drops the excess for next to nothing. |
| **Refuse a crowd from 400 ms on,** in place of 750 | Chosen. A depot that gets its 429 in time keeps its connection. The cost is that patient depots are refused sooner too, once 2,048 of them wait that long at one node. |

## What each gained alone

`make crowd CROWD_FLAGS='-run Three -flood 5s -patience 1s'`, once each on a crowded machine. At the best rate the backlog takes 13.3 s.

| | of the best rate, in the flood | after it | seconds to drain | timeouts |
| --- | --- | --- | --- | --- |
| before | 25% | 1% | never | 427,000 in 35 s |
| a queue of 16 in a crowd | 39% | 63% | over 30 | 173,000 |
| a queue of 250 ms of handshakes | 68% | 71% | 24.4 | 117,000 |
| and earlier refusals | 90% | 89% | 16.0 | none after the start |
| the same, with three nodes on the one core | 37% | 71% | 28.1 | 145,000 |

The queue of 16 left the node partly idle. We think that is because retries come in waves, most of which it dropped.
With both changes and one node, no depot timed out in the flood. With three nodes the refusals came too late, and the short queue brought them back after three seconds.

## Not solved

- A crowd is counted in addresses, so one behind a proxy that hides them is not seen.
- Without TLS there are no handshakes, and only the earlier refusals help.
- **A greedy client still slows the others.** In runs of 6 s on a crowded machine, 14 of the 37 kinds in `test/neighbours` more than doubled the others' p99, and the worst made it 7.6 times as long.
  It is not only the start of a flood: beside a flood of one table, the others' median stayed at 51 to 93 ms for 10 s, where their p99 had been 52.
  That flood got 10,000 writes a second, which is about what the pacer's least allowance of 192 writes for each node lets through.
  An eighth of that floor, with 1.2 times the usual wait tolerated, failed two tests of the pacer: a client that slows no one lost a fifth of its rate. It was left out, and not timed on real nodes.
