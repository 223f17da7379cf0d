# A key for each swap

## The problem

On the peak day a swap put a key for each of its 40 to 500 versions, 11,000 a second in all, and the quiet tables' tails left etcd 700,000. A compaction passes over them all, and hardly lets go of its lock meanwhile.
In an aged catalog a commit's p99 was 800 ms. And every node read the records back from etcd: [115 MB a second](r7-why-the-catalog-grew.md) with no reader, and 135 with them.

[An earlier entry](r5-catalog-load.md) had turned one key down for three reasons. Each has an answer here.

| the objection | the answer |
| --- | --- |
| A quiet table's records must be written again under its own keys. | They are, in lists, and off the writes' path. A busy table's are archived first, and never copied. |
| A node that reads one table would fetch its whole group's records. | It asks the holder for only that table's. Only a node that reads much gets whole swaps, and not from etcd. |
| One damaged record would fail every table in its swap. | Each record has a checksum, and the key repeats the list's directory. |

## The design

A tail is its table's own keys, and its records in the group's unfolded swaps. A read takes the own keys and the *position* (which swaps are unfolded) in one transaction.
The swaps never change, so they may come later and from anyone: the node's window, the holder, or etcd at that revision. The last swap's revision must be the head's.

So a holder serves facts, and no state. It needs no turn for that, and a wrong guess at who the holder is costs only time. The commit machine did not change, but for a hint to the version log.
[spec/fold.pml](../spec/fold.pml) holds in 1.3 and 2.5 million states, and fails without each of its nine guards.

## Choices

- **Whole swaps or one table's records?** Both. Whole swaps for everyone is simplest, but by arithmetic would cost each write 4 KB between nodes at the Harrowgate load, where 48 nodes each read now and then.
  Records for each table alone would put every lookup on the holder, and leave nothing to push. So a node follows a group once its reads have wanted over 256 KiB a second, or it has followers or writes the version log.
- **Requests that wait, and no subscriptions.** A follower always has one request out. A lost message is only a request that times out, and a slow node gets larger answers. It costs two messages for a swap in place of one.
- **Folds every 5 s, and not 10.** The unfolded swaps are what a new holder must fetch: 30 MB for the hot group. Its successor also fetches them each second.
- **A fold joins lists.** Without that, a table with less than one write in 5 s would still have a key for each. It costs no PUT, unlike shorter tails.
- **The version log keeps its watch,** but only of the small keys, for the order of swaps across groups. Polling for that order would add a round trip to each stamp, and hold its pack up.
  Its catch-up now reads just the unfolded swaps. The old one, and gaps, stay for format 6, for restores, and for a log that is behind the folds.
- **A restore writes lists too.** Otherwise it would leave etcd its 700,000 keys again.

## What we found on the way

- **A fold is not remembered as a swap is.** A catalog that goes back by a moment may forget one step of a fold, while the node goes on, since it has seen no swap forgotten. The last step would then delete swaps that were never copied.
  So each step writes the mark, and requires the one before it.
- **Maintenance's trim can come before the fold,** which would then store archived records for good, and after an erasure too. So a fold trims as well, and stores nothing of a table without a root.
- **A table's former group may be folded after its new one,** and then stored records that were archived. The test against a model found that, once the race detector had slowed its folders. Such a fold now reads the roots.
- **`Moved` asked in several calls.** Between two, a trim can empty a table's own keys while its checkpoint is still unfolded. Each call now looks into the swaps.
- **A group's head had no checksum,** since it could mislead no reader. Now it could, so a reader checks it against the swaps' revisions, and otherwise finds the swaps by their keys.

## Measured

**On the twelve machines,** with this and that day's other changes, the whole peak day was held for ten minutes, where it had collapsed within five. The leader used 1.4 cores.
A node received about 1 MB a second from the catalog, in place of 7 and more.

`test/catalogload -aged -gap 8ms`, on 16 cores of a busy host, for 45 s:

| | the leader's cores | MB/s to the nodes | MB/s between them |
| --- | --- | --- | --- |
| a key for each record, six runs | 2.2 to 3.1 | 102 to 110 | |
| a key for each swap, two runs | 1.4, 1.7 | 18, 14 | 56, 59 |
| the same at twice the load, two runs | 1.5, 1.6 | 18, 15 | 109, 109 |

**The target of 60 ms for a commit's p99 is met in only one run of the whole load,** and it is not shown to keep up at twice that. The waits of those runs were spoilt (see below), and the mended program first ran on a machine of 32 cores whose load was 35 to 100:

| a commit, in ms | p50 | p99 |
| --- | --- | --- |
| without readers, and with two compactions | 16 | 51 |
| the whole load, after a warm-up of 5 s | 18, 15 | 276, 316 |
| the whole load, while the machine was far short of CPU | 2,118, 115 | 10,822, 13,345 |

We traced the run with 316. After its first nine seconds, in which lookups fetch thousands of cold tails, no swap took over 58 ms, through two compactions and eight rounds of folds. To settle it, run this on a quiet machine, and again with `-writes 200000`:

```sh
go run ./test/catalogload -aged -gap 8ms -warmup 20s -duration 60s
```

We ran those at `fea88877`, on machines of 32 cores that ran nothing else. **In the first two runs the host withheld about half of the CPU that was asked for.** There was time for only one more.

| | withheld | a commit's p50 / p99 | the leader's cores |
| --- | --- | --- | --- |
| the whole load | 53% | 352 / 13,073 ms | 1.55 |
| twice that | 48% | It failed: "the catalog has not answered this client's earlier requests". | |
| the whole load, on a fresh machine | 18% | 15.4 / 43.0 ms | 1.96 |

In the 20 minutes before, under other loads, the first host had withheld under 1%. We don't know whether another tenant came, or this program provokes it.

## Wrong guesses

- **We first blamed etcd for stalls that were the generator's.** With twelve nodes' readers in one heap, a commit's p99 was 232 and 4,194 ms, and 1,201 and 4,097 at twice the load. A third run of each failed on timeouts.
  The hosts were busy too. But a timer in that process was late by up to 400 ms just when swaps were slow, while etcd's leader used under one core. Each node is now a process.
- **We expected a swap's record to be large.** The limit of 768 KiB counts 116 bytes for a write, which is the worst case. In `BenchmarkEncodeSwap` a write of the hot table takes 32, against a floor of 30, and about 0.6 µs.
  On the twelve machines the hot holder sent about 50 for each. So the record's form stayed. A version of one write takes 180 bytes, of which a third is its pack's name. Sharing those names would let damage spread.

## What is left

On the twelve machines a swap still takes 30 to 46 ms, where its limit is 9. About 3 ms are inside etcd. The rest is its 200 KB crossing the network twice, and its answer waiting for the node's one write loop.
A second swap in flight would hide the first part. It was not built.
