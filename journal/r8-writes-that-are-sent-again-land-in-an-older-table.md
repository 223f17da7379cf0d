# Writes that were sent again landed in an older table

- **Found by** the independent test of the operator's tools.
- **It showed** when two tables had swapped names just after the mirror's last cut. Both writers reported three writes as landed, in the older table, and the right one stayed empty.
- **Cause.** The write's table had once had the name, so the answer was `table_altered`, and the ordinary retry started anew in the table that had it now.
- **Fix.** [A write that is sent again carries its receipt](r8-a-write-that-is-sent-again-carries-its-receipt.md), and never starts anew. The cost is there too.
- **Tests.** `writes-that-are-sent-again-land-in-an-older-table`, and `TestAWriteWithoutAResendIsAlwaysSentAndNeverStartsAnew`.
