# Everything killed, with 48 nodes

## The problem

Writes should flow within 5 s of the restart. Three earlier runs had 6.2, 10.9 and 15.0 s. At `43e88c40`, on a quiet machine, ours had 6.4 s after 50 s of load, and 5.1 s after about 20. We did not see the longer stalls, and so have not found their cause.

| seconds from the restart, in the run of 6.4 s | |
| --- | --- |
| 0.7 | The benchmark has started the nodes, and starts the catalog. |
| 2.2 | The catalog serves: 0.45 s each to inspect its disk, to start, and to elect. |
| 2.6 | The first node has compared it with the store. |
| 3.4 | That node has read the last packs, and planned the replay. |
| 3.8 | Half of the nodes have left a marker. |
| 4.1, 4.4 | Half of them have joined, and all. |
| 6.4 | The last write that was refused has come back, and landed. |

The machine was half idle throughout. Until the joins, nodes refused 14,000 to 20,000 attempts a second, and each client then stayed away for a second.

## The changes

- **Writes wait in a lobby.** Once a node knows that every former member's address has another process, no peer can do better, so a write waits up to 3 s for it. A node that restarts alone still refuses at once.
  A write must know an epoch before it may wait, or a pause of its node could let it outlive its name. So the door gets the epoch as soon as the catalog has passed the comparisons.
- **A replay waits for no acknowledgment from those members.** That took 0.4 s in a run of eight nodes.

With eight nodes on a crowded machine, the longest wait ended 1.1 s after the median join without the lobby, and 0.8 s with it, and refusals stopped 1.5 s before the joins.

A shorter `Retry-After` was no option, since it counts whole seconds, and 0 would have clients spin. Kafka's producers and nodes that return at new addresses do not get the lobby.

## 48 nodes with the lobby

`da183264` ran three times on a machine of 32 cores that ran nothing else. Every check passed.

```sh
bin/turntable bench --nodes 48 --cloud --store-profile s3 --plain-rate 0 --warmup 40s --faults kill-all,kill-all
```

| CPU that the host withheld | the longest stall after the first kill | after the second | attempts that got 503 |
| --- | --- | --- | --- |
| 11.6% | 6.7 s | 8.8 s | 73,232 |
| 17.8% | 6.7 s | 10.2 s | 76,057 |
| 6.1% | 6.3 s | 7.8 s | 71,800 |

**The 5 s are missed all six times, and these runs show no gain from the lobby,** though none had a quiet host. The second kill came 9 s after the first, as soon as every node was ready. Why it takes longer was not traced.

## The last of five faults

`kill-two-thirds` had stalled writers for up to 13 s. With `--faults kill-store,kill-two-thirds` it was 6.1 s, and it is two stalls added up.
The store's outage of 20 s leaves 60,000 writes, which drained at 24,000 to 29,000 a second. The nodes were killed 3.55 s after the store's return, as the last of those were landing, and such a write counts from that return.
The eviction itself took 2.25 s, since without a majority a death is proven only by a heartbeat record that stands still for 1.8 s. Nothing was changed for this.
