# A restore put off a dropped table's erasure

**Who found it.** An independent test of the operator's tools. After a restore had given up one of its files, a dropped table stayed for 80 s, with a deadline of 60 s.

**The cause.** Such a restore drops the table again, in the old epoch but at the present time. Erasure went by the time of the last drop.

**The fix.** It passes over a restore's drop that keeps an earlier epoch.

**The test** is `a-restore-with-a-loss-puts-off-a-dropped-tables-erasure`.

**What it costs.** Nothing.
