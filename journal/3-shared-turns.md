# Shared turns: hand in to the end of the line

**Problem.** In [the baseline](1-baseline.md) a write to the hottest table waits for 47 other turns: p99 was 854 to 982 ms against a floor of about 140, at 57 messages a write.

**Decision.** The holder keeps the turn until another claim comes, and swaps everyone's files. In three alternating runs at the Harrowgate load with cloud latency
(`8af1b60`, which also brought [packs](3-packs-and-hedging.md)):

| | baseline | shared |
| --- | --- | --- |
| hottest table, p99 in ms | 982, 862, 854 | 81, 80, 81 |
| hottest table, p50 in ms | 504, 481, 466 | 43, 43, 42 |
| peer messages a write | 57 | 3.4 |
| without added latency, hottest p99 in ms | 330, 202, 201 | 12, 13, 11 |

The last line has no store tail to hedge, so it shows the turns alone. [Other ways of taking turns](3-ways-of-taking-turns.md) are compared separately.
What follows are the choices inside the design. They were made on paper, and checked by the model and the simulator.

## Who gets the hand-in?

| option | trouble |
| --- | --- |
| The holder; it turns writers away when it has released, and they claim | When a holder dies, 47 nodes claim at once. Each loads the table's names and swaps once: 47 loads in a row, while the stall may be 0.5 s. |
| A node chosen by hashing the table's name | No stampede, but that is an owner by another name. |
| The lowest waiting claim; the others withdraw | Needs a message to withdraw, and claims are no longer simply served in order. |
| **The owner of the highest ticket seen** | Chosen. |

The last in line is where the turn will come to rest, and every node knows who that is from the claims alone. After a death all 47 still claim, and get their turns in
ticket order; but 46 have already handed their files to the last, and pass at once without touching the catalog. Because the target only moves up the ticket order, hand-ins
cannot loop, and **no "turned away" message exists**: whoever is no longer last drops what it was handed, since the writers have seen the same claim and sent it again.

A file can so reach two holders. That is safe for the same reason that a client's retry is: the second finds the name in its ledger.

## Renewal

When its time is up the holder claims a second ticket and keeps swapping under the first until the second is acknowledged. Releasing first would put a broadcast on the
writers' path every few seconds, and worse: one paused node would stop all 400 tables within a turn's length, instead of only its own. An idle table is not renewed until its next write.

## Turns piling up

A turn goes to whoever writes first, so a loader that touches 400 tables through one node would leave all 400 there. Acknowledgments carry each node's burden. At renewal
a node with over 1.5 times the mean *invites* the lighter of two peers, which loads the ledger first and claims when it is ready. A draining node invites for all its
tables. An invitation grants nothing: the guest claims like anyone else.

## A holder that is alive but useless

One that cannot reach the store cannot load names, yet it answers pings and reaches the catalog. Evicting it would be wrong when the store is down for all: each next holder would go too. Instead a
writer whose hand-in has had no answer for 2.5 s claims the turn, which is exactly what Ricart-Agrawala is for.

## Not done: more than one swap in flight

A write waits on average half a swap for the one ahead of it, about 4 ms of 38. Sending the next swap before the last is answered would save that, but etcd does not promise to apply two
requests in the order sent, so swaps would be refused for a moved head on a healthy cluster, and an unknown outcome would cover a chain of swaps instead of one.
