# What breaks first at a thousand nodes

**Question.** We can't run 1,000 machines, but the simulator can run the shipped protocol code at
that size and count what it sends.

**Conditions.** `go test ./test/sim -run TestScale -v -timeout 0 -nodes N -cold`, seed 1, one run each.
62.5 writes/s a node, as at Harrowgate; 400 tables, half the writes on one and the rest spread
evenly; round trips of 1 ms (peers), 5 ms (catalog) and 25 ms (store), each ±50%; 10 s turns.
Steps cost no time, and the catalog and the store have no limit and no slow tail. So the counts are
real, but **the waits are only what the protocol itself adds**. The largest run takes 11 minutes.

| shared turns | 12 nodes | 48 | 192 | 1,000 |
| --- | --- | --- | --- | --- |
| writes/s | 757 | 2,993 | 11,947 | 62,406 |
| peer messages a write, heartbeats included | 3.3 | 3.5 | 3.6 | 3.7 |
| the same in the first 2 s, when no table has a holder | 6.7 | 8.4 | 8.8 | 9.0 |
| p99 wait | 46 ms | 47 ms | 47 ms | 47 ms |
| catalog calls/s | 592 | 1,778 | 6,518 | 31,312 |
| hot holder killed: longest wait | 61 ms | 70 ms | 84 ms | 127 ms |
| hot holder silent: longest wait | 1.8 s | 1.9 s | 1.8 s | 2.5 s |
| probes in those 3 s, at first | 1,269 | 22,457 | 253,176 | 7,428,374 |
| probes in those 3 s, now | 927 | 4,691 | 19,992 | 109,151 |
| one node joins: swaps refused | 3 | 10 | 49 | 194 |
| all start at once: time | 0.6 s | 1.2 s | 2.3 s | 8.8 s |
| all start at once: probes | 238 | 4,222 | 109,488 | 10,293,006 |
| all start at once: catalog calls | 48 | 427 | 5,232 | 160,260 |

Classic turns, for comparison, cost 17, 53 and 207 messages a write at 12, 48 and 192 nodes, with a
p99 of 84 ms, 277 ms and 1.06 s. We didn't run them at 1,000.

## What we mended

A silent holder of a hot table is awaited by every node, and each then held a roll call of its own: N²
probes, several times over, just when the cluster is in trouble. Now a node that has been asked about
that one peer leaves the roll call to the asker, for up to 1.1 s (3821530). Over three more
seeds at 192 nodes, 267,000 to 338,000 probes became 20,000 to 21,000, and the longest wait moved by under 10 ms.

## What breaks next, in order

The limits of etcd and of one node below are estimates, not measured at this size.

1. **The catalog's transaction rate.** A cold table's write is usually a swap of its own, so calls grow with
   the load: 31,000/s, where a short trial of one etcd gave about 22,000 small transactions a second. That is
   reached near 700 nodes at this mix, and latency suffers well before. *Mend:* let a table gather
   writes for a few milliseconds when the catalog is busy; past that, split the tables over several
   catalogs, each with its own copy of the view for the swap to compare.
2. **The hot table's holder.** One node takes 31,000 hand-ins a second and answers them, under one lock.
   *Mend:* a writer sends one hand-in for all its files of a few milliseconds; past that, split the table.
3. **Starting everything at once.** Joins go one to a view, and each view is sent whole to every node: 1,000
   views of up to about 60 KB to up to 1,000 watchers, and as much again in the 160,000 calls, many of them
   lost proposals. That is tens of gigabytes through etcd, which the 8.8 s leave out. *Mend:* joiners put down their names
   and one proposal admits them all. Until then, start a large cluster in groups.
4. **Every change of view touches every table.** Swaps in flight are refused and sent again, and each
   holder needs the joiner's acknowledgment. One join is cheap; a rolling restart of 1,000 nodes is 2,000 of these.
   The same batching mends it.
5. **Connections.** Every claim goes to every peer, so each node keeps about 2,000 TLS connections, and
   two million exist in all. Renewals alone are up to 400 × 2 × 1,000 messages every 10 s, whatever the load; the flat
   3.7 above needs the load to grow with the cluster. *Mend:* lengthen turns with the size of the view.
   Asking fewer than all peers would no longer be Ricart-Agrawala.

Splits and mass failures still make every node hold a roll call. They ran at up to 200 nodes, among the drawn seeds, but not at 1,000.
