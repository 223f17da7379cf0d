# Ten times the load

The target was 30,000 writes a second through 48 two-core machines, with a p99 of 250 ms. Every run
is in [the earlier runs](r2-separate-machines.md). We had guessed that the store's request rate or the catalog's
transactions would stop us well short of it, and had planned to put several tables' swaps into one
transaction. That was not needed, and we did not build it.

## First limit: the store's bytes

At four times the load nothing was short of CPU, but the store was taking 140 MB a second for some 30 MB of
files. A file rides in every new pack until one is durable, and a busy node sends a pack every 7 ms, so each
file went about four times. Packs live three minutes. At ten times that would have been 60 GB, on a disk with 24 free.

Riding only when late costs 30 to 40 ms of p99 at the ordinary load, where the bytes don't matter
([packs and hedging](3-packs-and-hedging.md)). So a node now has an allowance of 512 KiB a second for early
copies, and beyond it copies only late files (`02bbaab`). At ten times the store then took about 170 MB a
second, merged files included, and the first run met the target: p99 202 ms.

## Second limit: etcd's one applying thread, while it compacts

That run's p99 was 125 ms in most seconds and 230 to 270 in every sixth, which is when etcd compacts.
On the leader the thread that applies transactions was 60% busy, at 74 µs each, and compaction takes the same
lock. Each table has one swap in flight, so a slower catalog gets fewer and larger versions and does not collapse.
But a write waits in its queue twice: behind its table's last swap, and in its own.

We built two remedies. All runs are at ten times the load.

| compaction batch | pause between swaps | the leader's machine | seconds | p50 | p99 | mean swap |
| --- | --- | --- | --- | --- | --- | --- |
| 1,000 (etcd's own) | no | slow | 30 | 65 | 202 | 17 ms |
| 250, 5 ms apart | no | fast | 30 | 62 | 188 | 12 ms |
| 250, 3 ms apart | no | slow | 120 | 99 | 256 | 31 ms |
| 250, 3 ms apart | yes | slow | 60 | 80 | 237 | 20 ms |
| 1,000 | yes | fast | 60 | 57 | 146 | 12 ms |
| 1,000 | yes | slow | 60 | 64 | 214 | 16 ms |
| **1,000** | **no** | slow | 60 | 64 | 216 | 16 ms |

- **Shorter batches** (`2e5af4b`) should hold the lock for less time. We adopted them on the strength of the second row,
  wrongly: that gain came from a faster machine having won the election. Each batch commits etcd's
  database, so four times the batches was a lasting cost in place of a passing one.
- **A pause after a small swap**, three times as long as swaps seem to queue (`377c535`), should
  move the wait out of the catalog, so that it is paid once. It won back part of the harm of the short batches. With etcd's own it changed
  nothing: 214 ms against 216. Our guess is that a compaction is over before the estimate has followed it.

Both are removed. Each row is one run, and which machine leads matters more than either remedy.
What we would try next is fewer revisions for each version. There are three: the head, the record, and the record's tombstone.

## Third limit: the holder of a hot table

A table with 3,000 writes a second brings its holder every file, all the answers and all the merging, on top
of its own 625 writes. Measured from outside, the busiest machines were 83 to 95% busy. The node itself used 0.75 cores, a third of that
merging; the rest was the kernel, the tunnel and the virtual machine. With a fast leader the hottest table's p99 was 183 ms where the cold half's was 130. We left this alone.
At twelve times the p99 was 611 ms, with swaps no slower and one node far behind the rest, so this is probably the limit that comes next.
More cores for the nodes would help, and so would giving a hot table's merges to another node.

## The store's disk

Our first long run was stopped after eleven minutes, with the store growing by 30 MB a second although packs were being deleted.
Reclaiming had reached the small merged files that it had moved before, and by its rule then waited until half the log was garbage. The
disk would have filled first. It now also starts when there is more garbage than free space (`7571ed2`), and the next run lasted.

At ten times the load three minutes of packs need about 30 GB, which our store's machine did not have.
So no run at that load is longer than two minutes, and none of them saw packs being deleted or the largest merges.
