# Evictions that fed on themselves

When most of a node's pongs come late, it gives every exchange up to 2 s of slack. Nodes that start together are admitted in one view.

## The problem

30 nodes joined 128 that shared nine cores. There were 758 evictions, and almost no writes for 140 s.
A joiner pings every member, and so does a member that doubts a peer. Those pings made more pongs late, which evicted more nodes, who all joined again, each in a view of its own.

## Options

| option | verdict |
| --- | --- |
| a small jury in place of half the members | Tried earlier: 77 false evictions. |
| longer fixed timeouts | Every failover of a healthy cluster would pay for them. Not built. |
| slack that follows the median of the last nine pongs, or the node's own wait for a CPU | Chosen. One late or silent peer causes none, and a cluster of up to 13 has none for late pongs. |
| slack in any cluster for a node whose own ticks are 200 ms late on average | Chosen. One pause cannot raise the average so far. Starved nodes of three no longer stay out, on 20 seeds of each of two scripts. With waits of a second they can still evict each other. |
| the oldest member admits those who lost a race to join | Chosen. In the simulator 20 joiners on a catalog 300 ms away are ready within 4 s, which they were not before. |

## What failed

The first form broke promises in the simulator, with 36 nodes that wait up to 500 ms for a CPU.

- A third that was cut off took over 5 s to refuse, on all ten seeds. A node needs 2 s more to answer the writes that it has, so noticing a cut can get no slack. Now a node counts its quorum without slack once half of its six sampled peers are silent.
- A silent third left in three views, after 7.3, 9.3 and 11.3 s, because each peer's reprieve began when it was first pinged. Now the others need half a reprieve once one verdict stands.
- Halving the reprieve of any peer whose heartbeats stopped mended that too, but 28 of 50 evictions in a real run were of that kind. It now goes by how long the record has stood still.

In a real run, joiners took the view over from members whose records were late, and stuck peers that no write waited for were evicted by the dozen. With slack, neither happens now.

## Results

| | before | after |
| --- | --- | --- |
| simulator: evictions among 36 nodes that wait up to 700 ms, in 25 s, ten seeds | 53 to 61 | 0 |
| 15 join 64 on three cores, 400 writes a second, one run | 254 evictions, and 7,772 of 16,602 writes waited over 15 s | 0 evictions, and the longest wait was 12.1 s |
| 30 join 128 on nine cores, 1,000 writes a second | 758 evictions | on a quiet machine, once: 0 evictions, all joined in 7.3 s, and the longest wait was 5.5 s |
| the same, beside other work | not run | 187 evictions, and 50 with the last two rules; most writes waited over 15 s in both |

But for the quiet run, other work shared those cores, with a load average of 160 to 310 on 32. In the last row's second run writes were late before any node joined.
So slack does not save a cluster that cannot carry its load at all. Those runs are from before the last change to the reprieve.

The price is that a silent or hung node of a crowded cluster stays for up to 12 s. The simulator does not charge for messages, so it shows the verdicts and not the feedback.
