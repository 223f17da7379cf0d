# Liveness: who may declare a death

**Problem.** Every claim waits for every member, so one silent node stalls new claims until it is evicted. The targets are 0.5 s for a killed
process and 3 s for a pause or a cut. A busy cluster must evict no one, a stalled catalog must not evict everyone, and in a cut
where all still reach the catalog the larger side must be the one to go on.

| option | why not |
| --- | --- |
| etcd leases alone | 2 s at the shortest, and blind to a cut between peers: both sides stay members, and everyone waits for ever. |
| Everyone pings everyone | 15,000 messages/s among 48 nodes at our rate, five for each write, and it grows with the square. |
| A gossip library | Tens of seconds by default, and its verdict is each node's own, not one record. |
| Whoever misses a peer evicts it | A node that is cut off evicts all 47 others, since it can still reach the catalog. |
| **Three neighbours, then a roll call with witnesses** | Chosen. |

The first four were rejected on paper, from their published timings or by counting.

At rest a node pings three neighbours every 300 ms, and any peer that a commit has waited on for 300 ms. That is 20 messages a second, or a third of one for each write at the
Harrowgate load. After 1.1 s of silence it pings everyone and asks whom they can hear. `internal/member/verdict.go` then has one rule for each case:

| what it finds | what it does |
| --- | --- |
| half the members cannot hear the peer | evicts it; in an even split both sides try, and the catalog takes the first |
| the peer's port is closed, and half agree | evicts it at once: this is how a kill is handled in milliseconds |
| it alone misses one peer | evicts it after 2.2 s; the peer tries the same, and one of them wins |
| it misses several that others hear, or a second after winning against the first | resigns, so that one bad node costs one node |
| it hears fewer than half | refuses writes, and accuses no one by its own hearing |
| an unheard peer has stopped renewing in the catalog | evicts it without witnesses: this is how the rest go on when most have died |
| out of the view, it hears no member, but more nodes outside than there are members | takes the view over for them |
| a peer says that it cannot commit, while our own renewals are prompt | evicts it |

**A closed port is evidence, not proof.** A firewall that rejects looks the same, and would let a cut-off node evict everybody. Hence the witnesses.

**Progress is self-reported.** We first meant to accuse a peer whose turn made no progress. But in a line of 47 the node that you wait on is
rarely the one at fault, and under overload all are slow. A node knows exactly when its own swap has hung, so it says so in its pongs.
The accuser must have had 4 s of prompt renewals itself; otherwise the first node to find a new catalog leader would evict the rest.

**A woken node** sees the gap in its own clock and forgets the silence that it measured. **An evicted node** rejoins only once it hears every member, and must
show that for twice as long after each eviction in a row, up to 8 s.

**What we got wrong** was at the edges of "refuses within 5 s", which the simulator found, and in judging each dispute without the last, which an independent check found: see [the bugs](2-bugs-found.md). Also, every node that waited on a silent holder
started its own roll call, which is N² probes; [a thousand nodes](6-thousand-nodes.md) has the fix. Stalls as measured are in [their own entry](3-stalls.md).
