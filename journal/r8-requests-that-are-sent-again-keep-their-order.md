# Requests that are sent again keep their first order

- **Found by** a reading of the manual against the promises.
- **It showed** after a promotion. In a keyed table without `newest_by`, a write that was sent again replaced a newer row, be that a new write's or another sender's. A delete that was repeated took matching rows that had been written after it.
  The manual also let new writes in before the old ones were back.
- **Cause.** Only the lost region knew the order.

**Fix.** [The receipt](r8-a-write-that-is-sent-again-carries-its-receipt.md) has the version, and the record of a request that is sent again keeps it (format 8). So any row can be ranked against any receipt.
A keyed write is refused with `later_row` if one of its keys has a later change. A delete leaves the later rows out. The manual's steps are in the order that this needs.

| option for the keyed check | verdict |
| --- | --- |
| Refuse behind any later write, as a restore must | With two senders, nearly all of the slower one's writes are refused. |
| Land each as an engine's commit, which watches its keys and holds new rows back | Exact, but one write for each swap. A minute of a busy table would take longer than keys are remembered. Not built. |
| Search the rows since the restore for each write | Quadratic. Not built. |
| **Keep the keys since the restore in each node, and read only the new rows** | Chosen. Beyond a million keys, each write reads the rest. |
| Land the write without the rows that lose | Nothing to mend by hand, but a write would no longer land whole. |

**[Fixed later](r8-a-search-for-later-rows-is-a-condition-of-the-swap.md).** The check was no condition of the swap, so it missed a change to the same key that lands while the write is under way. The holder has no keys. A condition on any later row would starve the writes whenever several senders are at work.
Keys in the holder's entries would close that, but a replay must then agree with the holder, and a refusal must hold under every later holder. `a-write-that-is-sent-again-replaces-a-row-that-lands-meanwhile` showed it, for 28 of 100 keys that it aims at. None of this was built.

Writes that a sender had under way together may have landed in another order than it took them. So the writers now send them again in the order of their versions.

- **Tests.** `a-write-that-is-sent-again-after-a-promotion-replaces-a-newer-row`, `the-manuals-promotion-takes-rows-that-came-after-a-delete` and `TestLaterKeys…`.
- **Cost.** A write and its check took 0.13 ms in `BenchmarkHasLaterRow`, on a busy machine and without the catalog's read. A `table.Write` is 16 bytes larger in memory. A record with a write that is sent again is not stored by column.
