# Faults on separate machines

## Why

On one machine `kill -9` keeps the page cache, a dead process's port answers with a reset, and all
clocks agree. So nothing there tests fsync, silence or time. We ran 48 two-core machines through
partitions, pauses, a destroyed machine, stepped clocks and real losses of unsynced writes. The
conditions and figures are in [the earlier runs](r2-separate-machines.md).

No run lost, doubled or reordered a write. What the runs found was slowness, and one way to run out
of connections.

## The catalog's leader loses power: 6.1 s

The target was 3 s and an election takes 0.75 to 1.5 s, so we had expected to meet it. Logging every
step that took over 250 ms showed two causes, one after the other.

1. **Swaps sat out their timeout.** Nodes turned to a follower within half a second. The follower still
   believed in the dead leader, passed the swaps on to it, and never answered: 282 of them took the
   full 2 s, though there was a new leader well before. A shorter timeout would cause needless repeats on a busy
   catalog. Holding calls back until a leader is found would fail when the leader is not among `--catalog`.
   Instead a call now ends when a survey finds a leader of another term, and is sent again as any
   swap of unknown outcome is.
2. **Then the store ran out of file descriptors**, all 20,000, and answered 500 for 14 s. The writes that had
   queued landed in a few large versions. Each read of such a version fetches all its files at once, and each GET
   takes a connection. Reads were bounded one by one, but not together. A node now has at most 256 GETs
   in flight. We did not bound connections as a whole, since uploads would then queue behind reads.

With both, the same run stalled writers for 1.3 s.

## Smaller things

- `turntable verify` took tables one at a time, and a small table is a second of waiting on a distant
  store. We stopped it at 301 of 400 tables, all sound. With 16 at once the same data took 25 s.
- The benchmark's check dialled the destroyed machine with no time limit of its own, and took five minutes.
- We had feared for the store's signatures and for TLS under stepped clocks. Neither minded two hours. Amazon S3
  allows only 15 minutes, so there a node with such a clock would refuse writes.

## Stalls that we did not cause

Now and then the writes to one table or through one node wait 0.4 to 2 s with no fault injected. Where
we had the log, one node's swaps to all its tables were slow together, while other nodes' were not, and once
a node was silent long enough to be evicted. The machines count TCP timeouts too. That points to the
machines or their tunnels, but we have not shown it for every case. The 1.5 s stall beside the first step
of the clocks may be one of these.
