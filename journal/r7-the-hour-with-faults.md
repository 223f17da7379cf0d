# The hour with faults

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

No write that was acknowledged was lost or doubled. Half of the nodes' cores were idle meanwhile.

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
- It may have 1,024 lookups in flight.
- A long draft that makes no swap is followed by a rest, and a full one does not touch the entries that it has not reached.
- The filters are asked only about writes that find room.

**Not built:** loading all ends at once. They lie among the batches' own names in the runs, so that would need a new kind of object.
