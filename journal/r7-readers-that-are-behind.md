# Readers that are behind

## The problem

[On twelve machines](r7-the-peak-day-after-the-small-changes.md) a slow moment fed itself. The catalog sent 119 MB a second in place of 8, and the hot table's followers never caught up.
The rule that we want: a reader that is behind costs the others no more than one that keeps up, and gains on the load. We found the causes by reading the code against those runs' counts.

## Swaps

A read waited 25 ms for a swap that was on its way, and then asked the holder for it as well. If that took 175 ms, the node left the holder alone for a second, stopped following it, and fetched every swap from etcd.
Twelve nodes times 10 MB a second is the 119. It was not only readers: a node that has stored one stamped pack watches for the version log for a minute, and so nearly all do.

| option | verdict |
| --- | --- |
| More patience for all | A quiet cluster would wait for a frozen holder, where a few KB from etcd hide it. |
| Ask other peers | They have the swap from the same holder, and no sooner. |
| **A ration of bytes** | Chosen. 512 KiB a second for each node, so 6 MB for twelve. Beyond it a read waits for the holder. |

A holder's load, a fold, and a version log for which a pack is waiting have no ration. Nor do swaps that no member has. Swaps that are fetched although they are on their way have a second ration, beyond which a read waits 175 ms for them.

**Folds were slow.** 1,300 unfolded swaps were about 20 s of them, where the plan is 2.5 to 7.5. A fold's calls go one after another, and each 24 tables took a read and one or two half-empty steps.
Steps are now full and twice as large, and one read serves 32 joins. 240 quiet tables take 12 calls in place of 23.

## Followers

- **Packs were read at half of the load's rate.** A part of the tail counted as 64 requests, so four parts of 512 writes were in flight. At 80 ms that is 25,000 writes a second. But a busy table's part lies in three or four packs. It now counts by those, and as 16 at least.
- **A catch-up read the files and then the tail,** whose copies had gone by then. It now stops where the files end and looks again. By then the rest is in the feed, or in the next file.
- **A hot table's copies outlive their checkpoint by four seconds** and not one, if that takes under a quarter of the cache. A feed that was a second late had to decode a row group of 65,000 rows for each version of 7,000.

## Readers give way

Two more runs on twelve machines showed one cause for every bad spell. A host caps a machine at about three cores for 10 to 30 s, a node wants over four, and if it is the hot holder all writes wait. Half of that node's work was for readers.

- **The relay is the reader with the lightest role.** A node stops saying that it reads a table if a neighbour with a lighter one says so. No two nodes need to agree for that.
- **A finder that gets its hot table's turn runs no lookups,** and keeps its index. To pass the role on would copy gigabytes at the worst moment.
- **Heavy feeds wait** on a holder or an uploader whose host withholds 40%, for up to 15 s and then an eighth of the time. That trades those followers' lag for the writers' wait.
  To break their streams instead would cost no lag, but a client that knows one node comes straight back. Only virtual machines show this signal, so it is tested only in virtual time.

## Measured

In a run on twelve machines with the rations and the quicker folds, 650 to 1,130 swaps were unfolded, and 1,720 at worst. The run before had 1,220 to 1,950. The four nodes that we looked at each took under two swaps a second from the catalog, through several bad spells. The hosts differ from run to run, and this one had no collapse.

Those machines' profile had a record decoded three times (14% of a node's allocation), and cache misses in the peer cache and the window (3% of its CPU). Those are mended.
**On one machine that shows no gain.** Six nodes of four cores took a quarter of the peak day, in three alternating runs: a write cost them 445, 449 and 470 µs before, and 451, 467 and 479 after. Writes' p99 was 140, 113 and 117 ms, and then 282, 116 and 126.
A node there sees a quarter of the hot table's rows, and wake-ups are most of its work. In one of the later runs a follower's stream was broken off once, and we don't know why.

In minutes 8 to 11 of a later run on twelve machines, followers had to read by themselves about eight times, and no node read over 2,700 writes a second from packs. No lookup was refused by a finder.
Most of those reads are finders', whose fills don't wait for a copy that is still on its way, as followers do. We did not try that.

## Not done

**The version log keeps its watch, its catch-up and its gaps.** Holders already give it the records. The watch gives it the order of swaps across groups, which no holder knows. The catch-up and the gaps serve format 6, restores, and a log that is behind the folds.
**Every node still gets every group's swaps,** about a quarter of the bytes between nodes by arithmetic, since it has followers in every group and watches for the version log.
