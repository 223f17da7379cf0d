# A node's CPU goes on waking up

**Problem.** With shared turns a node cost 2.6 to 2.8 ms of CPU a write at the Harrowgate load, against a target of 2, and at five times the load the 32 cores were full:
p99 was 248 ms or worse, and in two runs of six the cluster fell to about 8,400 writes/s under its clients' retries.

**Wrong guess.** We expected parsing, Parquet and the collector. They were 13%, of which most is Parquet, and 4%. `GOGC=400` changed nothing that three runs could show (2.56 to 3.18 ms against 2.52 to 2.82).

**How we knew.** A kernel-level profile, since Go's own does not show its monitor thread. A node at 62 writes/s is idle nearly always, and each write wakes it about ten times: the request, the
store's answer, the peer, the catalog, and timers. Even on one core that came to **32 context switches and 68 system calls a write**. The runtime's monitor thread alone was 14 to 16% of all CPU, and the scheduler 18%.

## What we changed

1. **Sockets that don't wake the monitor** (`internal/socket`). Go enters every read and write as a call that may block. The first after an idle moment wakes the monitor, which then polls every
   20 µs. Its sockets never block, so we make the same calls raw and still wait in Go's poller. The wrapper passes the standard conformance suite for connections.
2. **One core until there is reason for more** (`internal/tuning`). With two, each hand-off between goroutines wakes a second thread that finds nothing to do. A fixed single core was not an option: a merge would hold up
   writes in slices of 10 ms, and the holder of a very hot table needs more. So merges, reads and large bodies widen the process before they start, as does using 60% of a core.
3. **Fewer timers.** Imitated latency waited on Go's timers, which wake twice and overshoot by up to 1 ms; it now uses a kernel timer, and one for a round trip between peers instead of two. That is the cost of the imitation, not of the product.
4. **About 48 MiB of garbage between collections**, whatever the live heap. This costs 30 MiB of resident memory.

On 12 nodes on a busy machine, one run each, a write cost 2.73 ms before, 2.25 after steps 1 and the peers' timer, 2.06 after all, and 1.85 pinned to one core.

## Result

`559df79` against `ad582a1`, three alternating runs on an idle machine, 48 nodes, cloud latency:

| | before | after |
| --- | --- | --- |
| 1×: a node's CPU a write, ms | 2.58, 2.64, 2.66 | 1.37, 1.32, 1.34 |
| 1×: hottest p99, ms | 78, 76, 77 | 77, 75, 75 |
| 1×: largest node, MiB | 70 to 74 | 102 to 104 |
| 5×: hottest p99, ms | 5,448, 335, 248 | 111, 109, 99 |
| 5×: writes/s | 8,580, 15,022, 14,941 | 14,982, 14,963, 14,990 |

**What did not help.** Limiting a local etcd member to 4 threads and the store to 8 was in the same comparison. etcd stayed at 1.25 ms a write, from 1.28.

These are virtual machines, where waking an idle core is dear. On bare metal the gain should be smaller; we have not measured it.
