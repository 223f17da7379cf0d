# A repeat landed in a second table once history was trimmed

**Who found it.** The independent test of the clients' record, with its model of names. It takes no fault: only a numbered write without a generation, a name that has passed on, and retention in a former table.

**The causes.** Both took a trimmed history for a whole one.

- A node asked what a former table was called when the write landed there. It took the oldest rename that was left for the answer, although an earlier one had been trimmed. So the landing seemed to be under another name.
- A lower number in a former table counted as proof that the producer had gone on since an erased one. If that landing was trimmed, the node asked whether the *present* table had had the name before, and not that former one.

**The fix.** A landing from before the trim may have been under any name, and is refused as a repeat. A trimmed landing in a former table proves nothing about going on, since the catalog keeps only that table's last hold on the name.

**The test** is `a-repeat-lands-in-a-second-table-once-history-is-trimmed`.

**What it costs.** After an erasure, a producer whose last lower number has been trimmed from a former table gets 409, as a new one does. One write with the generation ends that.
