# A table that was made again kept no order of writes

- **Found by** the test of the fix in [requests that are sent again](r8-requests-that-are-sent-again-keep-their-order.md).
- **It showed** when a keyed table was lost with the region, and made again as the manual says. Writes that were sent again replaced newer rows, and none got `later_row`.
- **Cause.** A node looked for later rows only if the table's generation showed a loss. A new table's shows none.
- **Fix.** It looks whenever the cluster has been restored since the write's receipt.
- **Test.** `a-write-that-is-sent-again-replaces-a-newer-row-in-a-table-that-was-made-again`.
- **Cost.** A keyed table that has lost nothing now makes that check too, for the writes that are sent again.
