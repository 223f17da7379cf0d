# Numbers in rejects were read with the other decimal mark

**Who found it.** The independent test of files. `--resend` stored 1200 as 1.2, and a saved reject of 2,500 kg was loaded as 2500.

**The cause.** A reject keeps no flags. `load` respelt the columns that the table had, sometimes to `2.500`, and left the others.

**The fix.** `load` makes no such reject. It sends `2,500` as `2.5000`, and stops at `1.200` in a column that the table lacks. `--resend` leaves a version whose CSV has a code such as `01234`, or `1.200` beside `80`. Sending bad rows as the file has them was rejected: if the table changed meanwhile, they would land with the wrong mark.

**The tests.** `resend-forgets-the-decimal-comma`, `rejects-of-load-are-not-the-files-bytes` and `testResendChangesNoNumber`.

**What it costs, and what is left.** A reject still has the bytes that were sent, and not the file's. An older reject with only values such as `1.200` can't be told from 1.2. `--resend` rounds as any write does.
