# The search for later rows is a condition of the swap

- **Found by** the tests of [requests that are sent again](r8-requests-that-are-sent-again-keep-their-order.md).
- **It showed** after a promotion, in a keyed table without `newest_by`. A write that was sent again replaced a newer row that had landed while it was under way, be that new or [another sender's](r8-senders-that-send-again-at-once-replace-each-others-newer-rows.md).
- **Cause.** The origin searched for later rows, and the holder knew nothing of that search.

**Fix.** The write goes by conditions, as a delete does. It says below which row it has searched, and the holder sends it back under a hold if a row beyond that ranks later. It then searches the rest, and lands or gets `later_row`.
It stays out of the lanes, so no replay judges it. A removal waits for the next swap behind such a write, since its version would come first. It needs format 8, as the search did.

| option | verdict |
| --- | --- |
| Any unsearched row outdates it, as for a delete | Even one sender's writes would outdate each other, and land one for each swap. Not built. |
| Digests of the keys in the entry | The holder would need them of new writes too, which costs the main path. Not built. |
| **Only a row of a later rank outdates it** | Chosen. The holder keeps at most 64 stretches of falling rank for a table, and one new write replaces them all. |

The earlier guess was that such a condition would starve all senders but the one furthest ahead. The hold prevents that: only the writes that share it can still outdate each other, and each makes its tries by itself.

- **Tests.** `a-write-that-is-sent-again-replaces-a-row-that-lands-meanwhile` and `senders-that-send-again-at-once-replace-each-others-newer-rows` had failed. `holds-writes-that-are-sent-again-land-beside-new-ones` and `TestRanksMissNoLaterRow` are new. The simulator makes no such writes.
- **Cost.** Such a write is an anchor, so it waits for the store twice, and each try uploads it again. A hold keeps the table's new writes back for up to a second.
  On loopback, 200 shuffled writes of eight senders took 0.8 s beside four steady writers, whose slowest write took 0.05 s. A slow store was not tried.
  `BenchmarkHotTable` gave 2,125, 1,616 and 1,001 ns for a write before, and 1,902, 959 and 1,093 after, by turns. The machine was so busy that this shows only that there is no large cost.
